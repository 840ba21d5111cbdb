package dev.keel.lab.cluster.simulation.faults;

import dev.keel.client.internal.admin.AccessTokenAdmin;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.Routes;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates and revokes access tokens during the faults. Once all is healed, every broker must accept
 * each token that nobody tried to revoke, and refuse each one whose revocation was acknowledged.
 */
public final class RandomAccessTokens {
  /** A token's fate, as its operator knows it. */
  public enum Fate {
    CREATED,
    MAYBE_REVOKED,
    REVOKED
  }

  private record Issued(String name, String secret) {}

  private static final Duration MEAN_GAP = Duration.ofSeconds(1);
  private static final Duration SPREAD = Duration.ofSeconds(5);
  private static final List<AccessRule> RULES = List.of(AccessRule.cluster(Right.DESCRIBE));

  private final SimCluster cluster;
  private final RunLog runLog;
  private final RandomChoices random;
  private final Map<Issued, Fate> fates = new LinkedHashMap<>();
  private int begun;
  private int underWay;
  private boolean ended;

  public RandomAccessTokens(SimCluster cluster, RunLog runLog) {
    this.cluster = cluster;
    this.runLog = runLog;
    this.random = new RandomChoices(cluster.world().random());
  }

  public void begin() {
    if (cluster.bootstrapToken() != null) {
      changeNowAndThen(cluster.newClient().keel().accessTokens(cluster.world().random()));
    }
  }

  /** Begins no more changes, and says when all have been answered. */
  public BooleanSupplier end() {
    ended = true;
    return () -> underWay == 0;
  }

  /** Asks each broker on the roster about each token. */
  public void check() {
    if (fates.isEmpty()) {
      return;
    }
    cluster.runFor(SPREAD);
    ClusterView view = cluster.await(cluster.admin().freshView());
    SimClient client = cluster.newClient();
    fates.forEach(
        (token, fate) -> {
          runLog.count("access_tokens", fate, 1);
          for (Broker broker : view.map().serving()) {
            ErrorCode refusal = refusalAt(broker.address(), token, client);
            if ((fate == Fate.CREATED && refusal != null)
                || (fate == Fate.REVOKED && refusal != ErrorCode.UNAUTHENTICATED)) {
              throw new AssertionError(
                  "Token "
                      + token.name()
                      + " is "
                      + fate
                      + ", and "
                      + broker.id()
                      + " answers "
                      + refusal
                      + ".");
            }
          }
        });
  }

  private @Nullable ErrorCode refusalAt(Address broker, Issued token, SimClient client) {
    var connections =
        ConnectionPool.ofClient(
            client.loop(),
            client.network(),
            AccessSecret.parse(token.secret()),
            disk -> Optional.empty());
    CompletableFuture<Result<Routes>> answer = new CompletableFuture<>();
    client
        .loop()
        .execute(
            () ->
                connections.call(
                    broker, new ClusterRequest.GetRoutes(List.of(), List.of()), answer::complete));
    Result<Routes> result = cluster.await(answer);
    client.loop().execute(connections::close);
    return result instanceof Result.Failed<Routes>(var failure) ? failure.code() : null;
  }

  private void changeNowAndThen(AccessTokenAdmin admin) {
    cluster
        .world()
        .after(
            random.gap(MEAN_GAP),
            () -> {
              if (!ended) {
                underWay++;
                var unused = change(admin).whenComplete((done, failure) -> underWay--);
                changeNowAndThen(admin);
              }
            });
  }

  private CompletableFuture<?> change(AccessTokenAdmin admin) {
    List<Issued> valid =
        fates.keySet().stream().filter(token -> fates.get(token) == Fate.CREATED).toList();
    if (valid.isEmpty() || !random.oneIn(3)) {
      String name = "token-" + ++begun;
      runLog.note("create " + name);
      return admin
          .create(name, RULES, AccessPolicy.NO_QUOTA)
          .thenAccept(secret -> fates.put(new Issued(name, secret), Fate.CREATED));
    }
    Issued token = random.any(valid);
    runLog.note("revoke " + token.name());
    fates.put(token, Fate.MAYBE_REVOKED);
    if (random.oneIn(10)) {
      revokeAndCrash(token);
      return CompletableFuture.completedFuture(Done.DONE);
    }
    return admin.revoke(token.name()).thenRun(() -> fates.put(token, Fate.REVOKED));
  }

  /** Faults alone seldom outlast a revocation's retries, and so leave its outcome unknown. */
  private void revokeAndCrash(Issued token) {
    SimClient operator = cluster.newClient();
    var unused = operator.keel().accessTokens(cluster.world().random()).revoke(token.name());
    cluster.world().after(random.micros(100, 30_000), operator.machine()::kill);
  }
}

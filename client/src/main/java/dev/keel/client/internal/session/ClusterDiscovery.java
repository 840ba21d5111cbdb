package dev.keel.client.internal.session;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Routes;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.ClusterRequest.GetRoutes;
import dev.keel.protocol.wire.Request;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.PeerDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a client's routes. It asks for each arc and each broker when that is first needed, and for
 * all that it knows again only when something is stuck. One question is in flight at a time, and it
 * carries all that is wanted.
 */
final class ClusterDiscovery implements ConnectionPool.Listener, PeerDirectory {
  private static final Duration SHORTEST_GAP = Duration.ofSeconds(1);
  private static final Duration LONGEST_GAP = Duration.ofSeconds(16);

  /**
   * How many known brokers are tried before the seeds, which every client of the cluster may share.
   */
  private static final int KNOWN_BROKERS_TRIED = 3;

  /** Any seed may be gone. A broker that is known and not down is more likely just busy. */
  private static final Duration SEED_HEAD_START = Duration.ofMillis(150);

  private static final Duration KNOWN_BROKER_HEAD_START = Duration.ofMillis(500);

  private static final Duration FIRST_CONTACT_LIMIT = Duration.ofSeconds(5);
  private static final Duration FIRST_CONTACT_PAUSE = Duration.ofMillis(500);

  private record Waiter(long hash, Callback<VnodeId> done) {}

  private final ClientSession session;
  private final List<Address> seeds;
  private final RoutingTable table = new RoutingTable();
  private final List<Waiter> waiting = new ArrayList<>();
  private final Set<DiskId> wantedBrokers = new LinkedHashSet<>();
  private final Set<DiskId> everWanted = new HashSet<>();
  private final Set<DiskId> down = new HashSet<>();

  /** One hash for each vnode that may have been split. The answer corrects a whole arc. */
  private final Map<VnodeId, Long> doubted = new LinkedHashMap<>();

  private final Deferred asking;
  private @Nullable DiskId betterInformed;

  /** A seed that answered where another had not. It is asked until a known broker is connected. */
  private @Nullable Address survivingSeed;

  private @Nullable ClusterLineage lineage;
  private @Nullable Routes latest;
  private @Nullable ClusterView view;
  private Duration gap = SHORTEST_GAP;
  private boolean inFlight;
  private boolean findsOnlyOtherClusters;
  private boolean refreshWanted;
  private boolean refreshedLately;
  private boolean checkingIfStuck;

  ClusterDiscovery(ClientSession session, List<Address> seeds) {
    this.session = session;
    this.seeds = seeds;
    this.asking = new Deferred(session.loop(), this::askForRoutes);
  }

  /** Finds the vnode that owns a hash, after which the router can reach it. */
  void findVnode(long hash, Callback<VnodeId> done) {
    VnodeId known = table.ownerOf(hash);
    if (known != null) {
      done.ok(known);
    } else {
      waiting.add(new Waiter(hash, done));
      asking.request();
    }
  }

  /** The vnode of a hash that has been found before. */
  VnodeId vnodeOf(long hash) {
    return requireNonNull(table.ownerOf(hash));
  }

  /** Asks again for the owner of a hash, at a broker that seems to know of a split. */
  void recheck(long hash, DiskId broker) {
    doubted.putIfAbsent(vnodeOf(hash), hash);
    betterInformed = broker;
    asking.request();
  }

  /** Known once any vnode has been found. */
  int maxRecordBytes() {
    return requireNonNull(latest).maxRecordBytes();
  }

  /** The view of the whole cluster that was last fetched, or else a first one. */
  void view(Callback<ClusterView> done) {
    if (view != null) {
      done.ok(view);
    } else {
      fetchView(List.of(), done);
    }
  }

  /**
   * A view grows with the cluster, so only administration asks for one. A minority's view is out of
   * date, and would not fit the answers of the leaders beyond the partition, so it is taken only if
   * no other broker answers.
   */
  void fetchView(List<DiskId> askFirst, Callback<ClusterView> done) {
    List<ClusterView> ofMinority = new ArrayList<>();
    Function<ClusterView, Result<ClusterView>> accept =
        fresh -> {
          Failure refusal = refusalOf(fresh.map().lineage());
          if (refusal != null) {
            return Result.failed(refusal);
          }
          if (fresh.inMinority()) {
            ofMinority.add(fresh);
            return Result.failed(Failure.MINORITY);
          }
          return Result.ok(fresh);
        };
    ask(
        askFirst,
        seeds,
        new ClusterRequest.View(),
        accept,
        result ->
            done.complete(
                (result instanceof Result.Ok || ofMinority.isEmpty()
                        ? result
                        : Result.ok(ofMinority.getFirst()))
                    .then(this::take)));
  }

  private Result<ClusterView> take(ClusterView fresh) {
    return take(Routes.allIn(fresh))
        .map(
            taken -> {
              view = fresh;
              session.router().update(fresh);
              return fresh;
            });
  }

  /**
   * No leader can be found from inside a minority, and the broker that was last asked knows why.
   */
  Failure explain(Failure failure) {
    if (failure.code() == ErrorCode.UNAVAILABLE && findsOnlyOtherClusters) {
      return otherCluster().withOutcome(failure.outcome());
    }
    return failure.code() == ErrorCode.UNAVAILABLE && latest != null && latest.inMinority()
        ? Failure.MINORITY.withOutcome(failure.outcome())
        : failure;
  }

  /** Each dial asks this, so a broker that stays away is looked for again. */
  @Override
  public Optional<Address> addressOf(DiskId disk) {
    Optional<Address> address = table.broker(disk).map(Routes.BrokerRoute::address);
    if (address.isEmpty()) {
      wantedBrokers.add(disk);
      if (everWanted.add(disk)) {
        asking.request();
      } else {
        refresh();
      }
    } else if (down.contains(disk) && !checkingIfStuck) {
      refreshIfStuck();
    }
    return address;
  }

  @Override
  public List<DiskId> watchersOf(DiskId disk) {
    return table.broker(disk).map(Routes.BrokerRoute::watchers).orElse(List.of());
  }

  @Override
  public @Nullable ClusterId cluster() {
    return lineage == null ? null : lineage.id();
  }

  /**
   * Only a cluster that serves tells its forks, so even a client with no routes yet keeps to it.
   */
  @Override
  public boolean follow(ClusterLineage met) {
    boolean isSuccessor = lineage != null && met.supersedes(lineage);
    if (isSuccessor || (lineage == null && !met.forks().isEmpty())) {
      lineage = met;
    }
    return isSuccessor;
  }

  /** The routes seem to be old. They are asked for again at once, unless that was just done. */
  void refresh() {
    if (!refreshedLately) {
      refreshedLately = true;
      refreshWanted = true;
      asking.request();
    }
  }

  @Override
  public void up(DiskId peer) {
    survivingSeed = null;
    if (down.remove(peer)) {
      gap = SHORTEST_GAP;
    }
  }

  @Override
  public void down(DiskId peer) {
    down.add(peer);
  }

  @Override
  public void restored() {
    table.forgetEpochs();
    view = null;
    refreshWanted = true;
    asking.request();
  }

  /** A broker that nothing waits for is not worth a question from each of thousands of clients. */
  private void refreshIfStuck() {
    checkingIfStuck = true;
    Duration half = gap.dividedBy(2);
    session
        .loop()
        .schedule(
            half,
            () -> {
              long before = session.retries().backoffs();
              session
                  .loop()
                  .schedule(
                      half,
                      () -> {
                        checkingIfStuck = false;
                        if (session.retries().backoffs() != before) {
                          gap = Collections.min(List.of(gap.multipliedBy(2), LONGEST_GAP));
                          refresh();
                        }
                      });
            });
  }

  private void askForRoutes() {
    if (inFlight
        || (waiting.isEmpty() && doubted.isEmpty() && wantedBrokers.isEmpty() && !refreshWanted)) {
      return;
    }
    boolean refreshing = refreshWanted;
    List<Waiter> asked =
        List.copyOf(waiting.subList(0, Math.min(waiting.size(), GetRoutes.MOST_OF_EACH)));
    var request =
        new GetRoutes(
            together(
                asked.stream().map(Waiter::hash).toList(),
                together(doubted.values(), refreshing ? table.firstHashes() : Set.of())),
            together(wantedBrokers, refreshing ? down : Set.of()));
    waiting.subList(0, asked.size()).clear();
    List<DiskId> known = knownBrokers(!refreshing);
    List<Address> inOrder = shuffled(seeds);
    if (survivingSeed != null && !refreshing) {
      known = List.of();
      Collections.swap(inOrder, 0, inOrder.indexOf(survivingSeed));
    }
    List<DiskId> askFirst = together(Stream.ofNullable(betterInformed).toList(), known);
    doubted.clear();
    betterInformed = null;
    wantedBrokers.clear();
    refreshWanted = false;
    inFlight = true;
    ask(
        askFirst,
        inOrder,
        request,
        (Routes routes) -> take(routes),
        result -> {
          inFlight = false;
          findsOnlyOtherClusters = result.equals(Result.<Routes>failed(otherCluster()));
          if (refreshing) {
            session.loop().schedule(SHORTEST_GAP, () -> refreshedLately = false);
          }
          asked.forEach(
              waiter ->
                  waiter
                      .done()
                      .complete(
                          result.map(routes -> requireNonNull(table.ownerOf(waiter.hash())))));
          asking.request();
        });
  }

  private static <T> List<T> together(Collection<T> first, Collection<T> second) {
    return Stream.concat(first.stream(), second.stream()).limit(GetRoutes.MOST_OF_EACH).toList();
  }

  /** A refresh does not prefer a connected broker, since that one may be what is out of date. */
  private List<DiskId> knownBrokers(boolean connectedFirst) {
    return shuffled(table.brokers()).stream()
        .filter(disk -> !down.contains(disk))
        .sorted(Comparator.comparing(disk -> connectedFirst && !session.connections().isUp(disk)))
        .limit(KNOWN_BROKERS_TRIED)
        .toList();
  }

  private <T> List<T> shuffled(Collection<T> items) {
    List<T> list = new ArrayList<>(items);
    Collections.shuffle(list, session.loop().random());
    return list;
  }

  /** A first dial can outlast a call's timeout, as with TLS on a long link, so it is waited for. */
  private <R> void ask(
      List<DiskId> first,
      List<Address> then,
      Request<R> request,
      Function<R, Result<R>> accept,
      Callback<R> done) {
    long deadline = session.loop().nanoTime() + FIRST_CONTACT_LIMIT.toNanos();
    retryFirstContact(answer -> askEach(first, then, request, accept, answer), deadline, done);
  }

  private <R> void retryFirstContact(Consumer<Callback<R>> pass, long deadline, Callback<R> done) {
    pass.accept(
        Callback.of(
            done::ok,
            failure -> {
              if (latest == null
                  && failure.equals(nobodyAnswers())
                  && seeds.stream().anyMatch(session.connections()::mayAnswer)
                  && session.loop().nanoTime() - deadline < 0) {
                session
                    .loop()
                    .schedule(FIRST_CONTACT_PAUSE, () -> retryFirstContact(pass, deadline, done));
              } else if (failure.equals(nobodyAnswers())) {
                done.fail(versionMismatch().orElse(failure));
              } else {
                done.fail(failure);
              }
            }));
  }

  /**
   * Tries some brokers, then some seeds, and then a few other brokers in case the seeds have gone.
   */
  private <R> void askEach(
      List<DiskId> first,
      List<Address> then,
      Request<R> request,
      Function<R, Result<R>> accept,
      Callback<R> done) {
    ConnectionPool connections = session.connections();
    Function<Callback<R>, Callback<R>> checked =
        answer -> result -> answer.complete(result.then(accept));
    Function<DiskId, HedgedRequest.Attempt<R>> atBroker =
        disk ->
            new HedgedRequest.Attempt<>(
                answer -> connections.call(disk, request, checked.apply(answer)), () -> {});
    List<HedgedRequest.Attempt<R>> attempts =
        new ArrayList<>(first.stream().map(atBroker).toList());
    for (Address seed : then) {
      boolean isFallback = !attempts.isEmpty();
      attempts.add(
          new HedgedRequest.Attempt<>(
              answer ->
                  connections.call(
                      seed,
                      request,
                      result -> {
                        if (isFallback && latest == null && result instanceof Result.Ok) {
                          survivingSeed = seed;
                        }
                        checked.apply(answer).complete(result);
                      }),
              () -> connections.abandonDial(seed)));
    }
    if (first.isEmpty()) {
      attempts.addAll(knownBrokers(true).stream().map(atBroker).toList());
    }
    new HedgedRequest<>(
            session.loop(),
            attempts,
            first.isEmpty() ? SEED_HEAD_START : KNOWN_BROKER_HEAD_START,
            nobodyAnswers(),
            done)
        .attemptNext();
  }

  /** A successor is followed once it serves, and says so on its connection. */
  private @Nullable Failure refusalOf(ClusterLineage other) {
    if (lineage == null || lineage.id().equals(other.id())) {
      return null;
    }
    return other.supersedes(lineage)
        ? Failure.refused(ErrorCode.UNAVAILABLE, "The broker is still starting.")
        : otherCluster();
  }

  private Result<Routes> take(Routes routes) {
    Failure refusal = refusalOf(routes.lineage());
    if (refusal != null) {
      return Result.failed(refusal);
    }
    lineage = routes.lineage();
    latest = routes;
    table.merge(routes).forEach(session.router()::update);
    routes.brokers().forEach(broker -> session.connections().addressFound(broker.disk()));
    return Result.ok(routes);
  }

  private Failure otherCluster() {
    return Failure.refused(
        ErrorCode.WRONG_CLUSTER,
        "A broker at " + seedList() + " now belongs to another cluster: connect afresh.");
  }

  private Optional<Failure> versionMismatch() {
    return seeds.stream()
        .flatMap(seed -> session.connections().versionMismatchAt(seed).stream())
        .findFirst();
  }

  private Failure nobodyAnswers() {
    return Failure.refused(
        ErrorCode.UNAVAILABLE,
        "No broker answers at "
            + seedList()
            + ": check the address, and that the cluster is running.");
  }

  private String seedList() {
    return seeds.stream().map(Address::toString).collect(Collectors.joining(", "));
  }
}

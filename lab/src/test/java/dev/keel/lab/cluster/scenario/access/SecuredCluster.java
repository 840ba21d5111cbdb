package dev.keel.lab.cluster.scenario.access;

import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.AccessTokenAdmin;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.access.AccessPolicy;
import dev.keel.protocol.access.AccessRule;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.runtime.Plane;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A simulated cluster that checks access tokens, with an operator who makes them. */
final class SecuredCluster {
  /** How long the stories allow for a change of the list to reach every broker. */
  static final Duration SPREAD = Duration.ofSeconds(3);

  final SimCluster cluster;

  SecuredCluster(int brokers) {
    cluster = SimCluster.withAccessTokens(1, brokers);
  }

  String create(String name, String... rights) {
    return create(name, Stream.of(rights).map(AccessRule::parse).toList(), AccessPolicy.NO_QUOTA);
  }

  String create(String name, List<AccessRule> rules, long bytesPerSecond) {
    return cluster.await(tokens().create(name, rules, bytesPerSecond));
  }

  /** From now on it answers other brokers' startup checks, but gets no verdict on its own. */
  void keepStarting(SimBroker broker, BooleanSupplier still) {
    cluster
        .world()
        .tap(
            sent -> {
              if (still.getAsBoolean()
                  && sent.from().equals(broker.machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof ClusterRequest.CheckDisk) {
                sent.hold(Duration.ofSeconds(3));
              }
            });
  }

  void revoke(String name) {
    cluster.await(tokens().revoke(name));
  }

  AccessTokenAdmin tokens() {
    return cluster.client().accessTokens(cluster.world().random());
  }

  InternalClient clientWith(@Nullable String secret) {
    return cluster.newClient(cluster.seeds(), secret).keel();
  }

  SimBroker rootLeader() {
    return cluster.withDisk(
        cluster.await(cluster.admin().freshView()).leaders().stream()
            .filter(hint -> hint.vnode().equals(VnodeId.ROOT))
            .findFirst()
            .orElseThrow()
            .leader());
  }

  /** What one broker says to this token, on a new connection: null if it accepts it. */
  @Nullable ErrorCode answerOf(SimBroker broker, @Nullable String secret) {
    return new TokenConnection(cluster, broker, Plane.CLIENTS, secret)
        .call(new ClusterRequest.View());
  }
}

package dev.keel.lab.cluster.scenario.access;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.runtime.Plane;
import dev.keel.runtime.access.Authenticator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Who may have one broker pass a connection on to another. */
class TunnelAccessTest {
  private final SecuredCluster secured = new SecuredCluster(3);
  private final SimCluster cluster = secured.cluster;
  private final Authenticator brokers = new Authenticator(requireNonNull(cluster.bootstrapToken()));
  private final AccessSecret gateway = brokers.gatewaySecret().orElseThrow();
  private final DiskId far =
      cluster.createTopic("arrivals").ranges().getFirst().placement().writer();

  @Test
  void aGatewayMay() {
    assertThat(tunnel(null, gateway).call(new ClusterRequest.View())).isNull();
  }

  @Test
  void aClientMayNot() {
    var issued = AccessSecret.parse(secured.create("app", "produce:topic:*", "consume:topic:*"));
    cluster.runFor(SecuredCluster.SPREAD);

    assertThat(tunnel(null, issued).isClosed()).isTrue();
    assertThat(tunnel(null, null).isClosed()).isTrue();
  }

  @Test
  void nobodyMayGreetTheFarEndAsABroker() {
    assertThat(tunnel(far, gateway).isClosed()).isTrue();
    assertThat(tunnel(far, brokers.peerSecret()).isClosed()).isTrue();
  }

  private TokenConnection tunnel(@Nullable DiskId from, @Nullable AccessSecret secret) {
    SimBroker relay = cluster.othersThan(cluster.withDisk(far)).getFirst();
    var hello = new Frame.Hello(from, far, VersionRange.PROTOCOL, secret);
    return new TokenConnection(cluster, relay, Plane.CLIENTS, new Frame.Tunnel(hello));
  }
}

package dev.keel.lab.cluster.scenario.restarts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A restored broker with an old map may still run a replica that a move has removed. */
class OutdatedMapTest {
  private final SimCluster cluster = new SimCluster(new World(1), 9, 1, StorageSettings.TINY);
  private boolean withheld = true;

  @Test
  void theClusterIsNotFullyReplicatedWhileABrokerLacksTheLatestMap() {
    ClusterMap before = cluster.awaitStatus(status -> status.underReplicated() == 0).view().map();
    SimBroker behind =
        cluster.withDisk(
            before.rosterDisks().stream()
                .filter(disk -> !before.hasReplicaOn(disk))
                .findFirst()
                .orElseThrow());
    cluster
        .world()
        .tap(
            sent -> {
              if (withheld
                  && sent.from().equals(behind.machine().name())
                  && Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof ClusterRequest.PullMap) {
                sent.hold(Duration.ofSeconds(3));
              }
            });

    cluster.addBroker();
    ClusterStatus status =
        cluster.awaitStatus(
            now ->
                now.root() != null
                    && now.root().unresponsive().isEmpty()
                    && now.view().map().roster().size() == 10
                    && now.vnodes().stream().anyMatch(vnode -> vnode.epoch() > before.epoch()));

    assertThat(behind.savedMap().epoch()).isEqualTo(before.epoch());
    assertThat(status.underReplicated()).isOne();
    withheld = false;
    cluster.awaitStatus(now -> now.underReplicated() == 0);
  }
}

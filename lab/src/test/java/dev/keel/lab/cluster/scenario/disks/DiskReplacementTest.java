package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two brokers that share a copyset, and no Raft group, come back on empty directories. */
class DiskReplacementTest {
  private static final Duration WELL_PAST_LOST = SimBroker.LOST_AFTER.multipliedBy(3);

  private final SimCluster cluster = new SimCluster(new World(3), 12, 1, StorageSettings.DEFAULT);

  @Test
  void theyGetNoIdWhileARangeIsOfflineWithoutTheirDisks() {
    List<SimBroker> two = twoThatShareARangeAndNoRaftGroup();

    restartEmpty(two);

    assertThat(cluster.await(cluster.admin().clusterStatus()).offlineTopics()).isNotEmpty();
    assertThat(two).allMatch(broker -> broker.whyNotReady().isPresent());
  }

  /** The second is wiped before the root has dropped the first, and no other broker could serve. */
  @Test
  void oneDiskAfterAnotherNeedsNoOperator() {
    SimCluster four = new SimCluster(new World(1), 4, 4, StorageSettings.DEFAULT);
    four.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(8));
    four.publish("arrivals", "a1", "b1", "c1", "d1");
    four.brokers().getLast().machine().wipe();
    four.runFor(SimBroker.LOST_AFTER);
    ClusterStatus repaired = four.awaitStatus(status -> status.underReplicated() == 0);
    assertThat(repaired.view().map().lost()).hasSize(1);

    SimBroker second = four.brokers().get(1);
    second.machine().wipe();
    second.start();
    four.runFor(WELL_PAST_LOST);

    assertThat(second.whyNotReady()).isEmpty();
    four.awaitStatus(status -> status.underReplicated() == 0);
  }

  private List<SimBroker> twoThatShareARangeAndNoRaftGroup() {
    ClusterMap map = cluster.await(cluster.admin().view()).map();
    return cluster
        .createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(16))
        .ranges()
        .stream()
        .map(
            range ->
                range.placement().replicas().stream()
                    .filter(disk -> !map.hasReplicaOn(disk))
                    .limit(2)
                    .toList())
        .filter(disks -> disks.size() == 2)
        .findFirst()
        .orElseThrow()
        .stream()
        .map(cluster::withDisk)
        .toList();
  }

  private void restartEmpty(List<SimBroker> brokers) {
    brokers.forEach(broker -> broker.machine().wipe());
    brokers.forEach(SimBroker::start);
    cluster.runFor(WELL_PAST_LOST);
  }
}

package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.protocol.wire.VnodeStatus;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each story leaves one part of {@code underReplicated} alone to say that something is missing. */
class UnderReplicationTest {
  private final SimCluster cluster = new SimCluster(2);
  private final Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
  private final SimBroker follower = cluster.withDisk(segment.placement().followers().getFirst());

  @Test
  void everySegmentOfABrokerThatIsDownIsCounted() {
    cluster.publish("arrivals", "a1");
    cluster.await(cluster.admin().split("arrivals", Bytes.EMPTY));
    cluster.awaitStatus(status -> status.underReplicated() == 0);

    follower.machine().kill();
    cluster.runFor(Duration.ofSeconds(8));

    assertThat(shortSegments()).as("the sealed one, and its two halves").isEqualTo(3);
  }

  @Test
  void aCopyIsCountedUntilItIsWhole() {
    follower.machine().kill();
    IntStream.range(0, 80).forEach(i -> cluster.publish("arrivals", "a".repeat(500_000)));
    cluster.await(cluster.admin().split("arrivals", Bytes.EMPTY));

    follower.start();
    cluster.awaitStatus(status -> status.underReplicated() == 0);

    var last = new ReadCopy(segment.id(), 79, 80, 1, true);
    assertThat(cluster.await(RawClient.posingAsBroker(cluster).send(follower, last)).batches())
        .hasSize(1);
  }

  @Test
  void aBrokerThatHoldsNoMetadataIsMissedBeforeGossipKnows() {
    var wide = new SimCluster(new World(1), 9, 1, StorageSettings.TINY);
    wide.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(9));
    var map = wide.awaitStatus(status -> status.underReplicated() == 0).view().map();
    var voters =
        map.replicaSets().values().stream()
            .flatMap(replicaSet -> replicaSet.disks().stream())
            .toList();
    var holder =
        wide.describe("arrivals").ranges().stream()
            .flatMap(range -> range.placement().replicas().stream())
            .filter(disk -> !voters.contains(disk))
            .findFirst()
            .orElseThrow();

    wide.withDisk(holder).machine().cutPower();

    assertThat(wide.await(wide.admin().clusterStatus()).underReplicated()).isPositive();
  }

  private int shortSegments() {
    return cluster.awaitStatus(ClusterStatus::isServing).vnodes().stream()
        .mapToInt(VnodeStatus::underReplicated)
        .sum();
  }
}

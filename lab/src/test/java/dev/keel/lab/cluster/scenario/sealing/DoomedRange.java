package dev.keel.lab.cluster.scenario.sealing;

import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster in which one of a topic's two ranges can lose its replicas, and no Raft group its
 * majority.
 */
final class DoomedRange {
  final SimCluster cluster;
  final ClusterMap map;

  /** Key "a" is in the range. */
  final String topic;

  final Segment segment;

  /** The writer is first. */
  final List<SimBroker> replicas;

  DoomedRange(int brokers, int vnodes) {
    cluster = new SimCluster(new World(3), brokers, vnodes, StorageSettings.DEFAULT);
    map = cluster.await(cluster.admin().view()).map();
    topic =
        IntStream.range(0, 100)
            .mapToObj(
                i -> cluster.createTopic("arrivals-" + i, TopicSettings.DEFAULT.withMinRanges(2)))
            .filter(this::canLoseOnlyTheRangeOfA)
            .findFirst()
            .orElseThrow()
            .name()
            .value();
    segment = segmentOfA(cluster.describe(topic));
    replicas = segment.placement().replicas().stream().map(cluster::withDisk).toList();
  }

  /** Placement is random, so a scenario rolls each segment until its replicas suit it. */
  static void rollUntil(SimCluster cluster, String topic, Predicate<Segment> suits) {
    for (int rolls = 0; rolls < 100; rolls++) {
      Optional<Segment> unsuited =
          cluster.describe(topic).ranges().stream().filter(suits.negate()).findFirst();
      if (unsuited.isEmpty()) {
        return;
      }
      var roll = new TopicRequest.Roll(new TopicName(topic), unsuited.get().id());
      cluster.await(RawClient.posingAsBroker(cluster).send(cluster.leaderFor(topic), roll));
    }
    throw new AssertionError("No segment was placed as the test needs.");
  }

  void awaitOffline() {
    cluster.awaitStatus(status -> status.offlineTopics().contains(topic));
  }

  private boolean canLoseOnlyTheRangeOfA(TopicDescription candidate) {
    Segment ofA = segmentOfA(candidate);
    List<DiskId> lost = ofA.placement().replicas();
    return Stream.concat(
            map.replicaSets().values().stream().map(ReplicaSet::disks),
            candidate.ranges().stream()
                .filter(range -> !range.equals(ofA))
                .map(range -> range.placement().replicas()))
        .allMatch(disks -> 2 * disks.stream().filter(lost::contains).count() < disks.size());
  }

  static Segment segmentOfA(TopicDescription described) {
    KeyRange keys = described.rangeOf(Bytes.utf8("a"));
    return described.ranges().stream()
        .filter(range -> range.keys().equals(keys))
        .findFirst()
        .orElseThrow();
  }
}

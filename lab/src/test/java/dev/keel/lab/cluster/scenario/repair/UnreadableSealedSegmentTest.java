package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.simulator.World;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A segment is sealed while one follower is down, and its other two replicas are then lost for
 * good. Every Raft group keeps its majority.
 */
class UnreadableSealedSegmentTest {
  private static final Duration WAIT = Duration.ofSeconds(10);

  private final SimCluster cluster = new SimCluster(new World(3), 12, 3, StorageSettings.SMALL);
  private final ClusterAdmin admin = cluster.admin();
  private final ClusterMap map = cluster.await(admin.view()).map();
  private final String topic =
      IntStream.range(0, 100)
          .mapToObj(i -> cluster.createTopic("arrivals-" + i))
          .filter(this::canLoseItsReplicas)
          .findFirst()
          .orElseThrow()
          .name()
          .value();
  private final List<SimBroker> replicas =
      cluster.describe(topic).ranges().getFirst().placement().replicas().stream()
          .map(cluster::withDisk)
          .toList();

  /** If the third replica was up, and so has a whole copy, it passes. */
  @ParameterizedTest(name = "third replica down: {0}")
  @ValueSource(booleans = {false, true})
  @Reaches(inSomeCase = Mark.SEALED_SEGMENT_IS_CUT)
  void theOperatorCanLetAGroupGoOnToTheLaterRecords(boolean thirdWasDown) {
    cluster.publish(topic, "a1");
    cluster.await(cluster.await(join()).leave());
    if (thirdWasDown) {
      replicas.getLast().machine().kill();
    }
    cluster.publish(topic, "a2");
    cluster.await(admin.split(topic, Bytes.utf8("a")));
    cluster.runFor(Duration.ofSeconds(2));

    for (SimBroker lost : replicas.subList(0, 2)) {
      lost.machine().cutPower();
      lost.machine().wipe();
      lost.start();
    }
    if (thirdWasDown) {
      replicas.getLast().start();
    }
    cluster.runFor(Duration.ofMinutes(1));
    cluster.runUntil(admin.reviveTopic(topic)::isDone);
    cluster.publish(topic, "a3");

    GroupConsumer member = cluster.await(join());
    List<String> seen = new ArrayList<>();
    Set<String> failures = new TreeSet<>();
    for (int i = 0; i < 12 && !seen.contains("a3"); i++) {
      var poll = member.poll(10, WAIT);
      cluster.runUntil(poll::isDone);
      if (poll.isCompletedExceptionally()) {
        failures.add(poll.exceptionNow().getMessage());
        cluster.runUntil(member.skipExpired()::isDone);
      } else {
        seen.addAll(SimCluster.valuesOf(poll.join().records()));
      }
    }
    ClusterStatus status = cluster.await(admin.clusterStatus());
    assertThat(seen)
        .as(
            "failures %s, offline topics %s, under-replicated %d",
            failures, status.offlineTopics(), status.underReplicated())
        .contains("a3");
  }

  private CompletableFuture<GroupConsumer> join() {
    return cluster.client().join("billing", List.of(topic), Start.EARLIEST);
  }

  private boolean canLoseItsReplicas(TopicDescription candidate) {
    List<DiskId> lost = candidate.ranges().getFirst().placement().replicas();
    return map.replicaSets().values().stream()
        .map(ReplicaSet::disks)
        .allMatch(disks -> 2 * disks.stream().filter(lost::contains).count() < disks.size());
  }
}

package dev.keel.lab.cluster.simulation;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.ReadRecord;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Cursor;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.simulation.faults.RunLog;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.segment.Placement;
import java.time.Duration;
import java.util.List;

/**
 * A run's last act, which goes beyond the one lost disk that the history's promises allow: two of a
 * range's replicas are lost for good. A group must still change generation and commit, and the
 * operator must be able to revive the range, or to delete its topic.
 */
final class MajorityLoss {
  /** What the operator does about it. */
  enum Remedy {
    REVIVE,
    DELETE
  }

  private static final String TOPIC = "majority-loss";
  private static final String GROUP = "majority-loss";
  private static final Duration WAIT = Duration.ofSeconds(10);

  private final SimCluster cluster;
  private final ClusterAdmin admin;
  private final RunLog runLog;
  private final RandomChoices random;

  MajorityLoss(SimCluster cluster, RunLog runLog) {
    this.cluster = cluster;
    this.admin = cluster.admin();
    this.runLog = runLog;
    this.random = new RandomChoices(cluster.world().random());
  }

  /** Does nothing where the loss would also cost a Raft group, or the cluster, its majority. */
  void play() {
    ClusterMap map = cluster.awaitStatus(ClusterStatus::isServing).view().map();
    if (map.serving().size() < 5) {
      return;
    }
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    GroupConsumer member = join();
    expect("a1", member);
    Cursor saved = cluster.read(TOPIC, Start.EARLIEST).cursor();

    ClusterMap now = cluster.awaitStatus(ClusterStatus::isServing).view().map();
    Placement placement = cluster.describe(TOPIC).ranges().getFirst().placement();
    List<DiskId> lost = random.some(2, placement.replicas());
    if (now.replicaSets().values().stream().allMatch(replicaSet -> outlives(replicaSet, lost))) {
      runLog.note("lose " + lost + " for good");
      lost.stream().map(cluster::withDisk).toList().forEach(broker -> broker.machine().cutPower());
      cluster.awaitStatus(status -> lost.stream().noneMatch(status.view().map()::isServing));
      cluster.await(member.leave());
      remedy(random.any(List.of(Remedy.values())), join(), saved);
    }
  }

  private void remedy(Remedy remedy, GroupConsumer member, Cursor saved) {
    // A writer that outlives its followers may have sealed the segment by itself.
    if (cluster.describe(TOPIC).offline().isEmpty()) {
      return;
    }
    runLog.count("remedies", remedy, 1);
    switch (remedy) {
      case REVIVE -> {
        cluster.await(admin.reviveTopic(TOPIC));
        cluster.publish(TOPIC, "a2");
        expect("a2", member);
        try (Reader reader = cluster.await(cluster.client().read(TOPIC, new Start.From(saved)))) {
          expect("a2", cluster.await(reader.poll(10, WAIT)).records());
        }
      }
      case DELETE -> {
        cluster.await(member.leave());
        cluster.await(admin.deleteGroup(GROUP));
        cluster.await(admin.deleteTopic(TOPIC));
      }
    }
  }

  private static boolean outlives(ReplicaSet replicaSet, List<DiskId> lost) {
    return replicaSet.move() == null
        && 2 * replicaSet.disks().stream().filter(lost::contains).count()
            < replicaSet.disks().size();
  }

  private GroupConsumer join() {
    return cluster.await(cluster.client().join(GROUP, List.of(TOPIC), Start.EARLIEST));
  }

  private void expect(String value, GroupConsumer member) {
    Delivery delivery = cluster.await(member.poll(10, WAIT));
    expect(value, delivery.records());
    cluster.await(member.commit(delivery.cursor()));
  }

  private static void expect(String value, List<ReadRecord> records) {
    List<String> values = SimCluster.valuesOf(records);
    if (!values.equals(List.of(value))) {
      throw new AssertionError("Expected " + value + " in " + TOPIC + ", but read " + values + ".");
    }
  }
}

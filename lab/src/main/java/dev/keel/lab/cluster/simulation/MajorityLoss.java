package dev.keel.lab.cluster.simulation;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.ReadRecord;
import dev.keel.client.Reader;
import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.common.Bytes;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.simulation.faults.RunLog;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.segment.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A run's last act, which goes beyond the one lost disk that the history's promises allow: two of a
 * segment's replicas are lost for good. A group must still change generation and commit, and the
 * operator must be able to revive the range, or to delete its topic.
 */
final class MajorityLoss {
  /** What the operator does about it. */
  enum Remedy {
    REVIVE,
    DELETE
  }

  /** The segment at the loss. A survivor that is behind lacks its last record. */
  enum Victim {
    ACTIVE,
    ACTIVE_WITH_SURVIVOR_BEHIND,
    SEALED,
    SEALED_WITH_SURVIVOR_BEHIND;

    boolean isSealed() {
      return this == SEALED || this == SEALED_WITH_SURVIVOR_BEHIND;
    }

    boolean isSurvivorBehind() {
      return this == ACTIVE_WITH_SURVIVOR_BEHIND || this == SEALED_WITH_SURVIVOR_BEHIND;
    }
  }

  private static final String TOPIC = "majority-loss";
  private static final String GROUP = "majority-loss";
  private static final Duration WAIT = Duration.ofSeconds(10);
  private static final Duration TIME_TO_COPY = Duration.ofSeconds(1);

  /** Stands among the values where a reader was told {@code CURSOR_EXPIRED}. */
  private static final String GAP = "a gap";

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
    if (currentMap().serving().size() < 5) {
      return;
    }
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    GroupConsumer member = join();
    expect(List.of("a1"), member);
    Cursor saved = cluster.read(TOPIC, Start.EARLIEST).cursor();

    Segment segment = cluster.describe(TOPIC).ranges().getFirst();
    List<DiskId> replicas = random.some(3, segment.placement().replicas());
    List<DiskId> lost = replicas.subList(0, 2);
    if (!groupsWithoutMajority(lost).isEmpty()) {
      return;
    }
    // A writer is never behind.
    Victim victim =
        random.any(
            lost.contains(segment.placement().writer())
                ? List.of(Victim.values())
                : List.of(Victim.ACTIVE, Victim.SEALED));
    lose(lost, cluster.withDisk(replicas.getLast()), victim);
    if (victim.isSurvivorBehind()) {
      cluster.awaitAnswer(
          () -> admin.describeTopic(TOPIC),
          topic ->
              topic.offline().stream().anyMatch(range -> range.segment().equals(segment.id())));
    }
    cluster.await(member.leave());
    remedy(victim, join(), saved);
  }

  private void lose(List<DiskId> disks, SimBroker survivor, Victim victim) {
    List<SimBroker> lost = disks.stream().map(cluster::withDisk).toList();
    runLog.note("lose " + lost + " for good, from a segment that is " + victim);
    runLog.count("majority_losses", victim, 1);
    if (victim.isSurvivorBehind()) {
      survivor.machine().kill();
    }
    cluster.publish(TOPIC, "a2");
    if (victim.isSealed()) {
      cluster.await(admin.split(TOPIC, Bytes.utf8("a")));
    }
    cluster.runFor(TIME_TO_COPY);
    lost.forEach(broker -> broker.machine().cutPower());
    if (victim.isSurvivorBehind()) {
      survivor.start();
    }
    cluster.awaitStatus(status -> disks.stream().noneMatch(status.view().map()::isServing));
  }

  private void remedy(Victim victim, GroupConsumer member, Cursor saved) {
    // A writer that outlives its followers may have sealed the segment by itself.
    if (!cluster.describe(TOPIC).offline().isEmpty()) {
      Remedy remedy = random.any(List.of(Remedy.values()));
      runLog.count("remedies", remedy, 1);
      if (remedy == Remedy.DELETE) {
        cluster.await(member.leave());
        cluster.await(admin.deleteGroup(GROUP));
        cluster.await(admin.deleteTopic(TOPIC));
        return;
      }
      cluster.await(admin.reviveTopic(TOPIC));
    }
    cluster.publish(TOPIC, "a3");
    List<String> rest =
        switch (victim) {
          case ACTIVE, SEALED -> List.of("a2", "a3");
          case ACTIVE_WITH_SURVIVOR_BEHIND -> List.of("a3");
          case SEALED_WITH_SURVIVOR_BEHIND -> List.of(GAP, "a3");
        };
    expect(rest, member);
    try (Reader reader = cluster.await(cluster.client().read(TOPIC, new Start.From(saved)))) {
      expect(rest, () -> cluster.await(reader.poll(1, WAIT)).records(), reader::skipExpired);
    }
  }

  private List<VnodeId> groupsWithoutMajority(List<DiskId> lost) {
    return currentMap().replicaSets().entrySet().stream()
        .filter(group -> !outlives(group.getValue(), lost))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean outlives(ReplicaSet replicaSet, List<DiskId> lost) {
    return replicaSet.move() == null
        && 2 * replicaSet.disks().stream().filter(lost::contains).count()
            < replicaSet.disks().size();
  }

  private ClusterMap currentMap() {
    return cluster.awaitStatus(ClusterStatus::isServing).view().map();
  }

  private GroupConsumer join() {
    return cluster.await(cluster.client().join(GROUP, List.of(TOPIC), Start.EARLIEST));
  }

  private void expect(List<String> values, GroupConsumer member) {
    expect(
        values,
        () -> {
          Delivery delivery = cluster.await(member.poll(1, WAIT));
          cluster.await(member.commit(delivery.cursor()));
          return delivery.records();
        },
        member::skipExpired);
  }

  private void expect(
      List<String> values, Supplier<List<ReadRecord>> poll, Supplier<CompletableFuture<?>> skip) {
    List<String> read = new ArrayList<>();
    for (int polls = 0; polls < values.size(); polls++) {
      try {
        read.addAll(SimCluster.valuesOf(poll.get()));
      } catch (KeelException e) {
        if (e.code() != ErrorCode.CURSOR_EXPIRED) {
          throw e;
        }
        read.add(GAP);
        cluster.await(skip.get());
      }
    }
    if (!read.equals(values)) {
      throw new AssertionError("Expected " + values + " in " + TOPIC + ", but read " + read + ".");
    }
  }
}

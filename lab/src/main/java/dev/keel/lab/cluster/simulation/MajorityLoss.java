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
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.segment.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A run's last act, which goes beyond the one lost disk that the history's promises allow: two of a
 * segment's replicas are lost for good. A group must still change generation and commit, and the
 * operator must be able to revive the range, or to delete its topic, after recovering any Raft
 * group that the same disks held.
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

  /** A reader must be told this where a record is lost, and may be after any such remedy. */
  private static final String POSSIBLE_GAP = "a possible gap";

  /** One for each half of a split, after a recovery and after a revival. */
  private static final int MAX_POSSIBLE_GAPS = 4;

  private final SimCluster cluster;
  private final ClusterAdmin admin;
  private final RunLog runLog;
  private final RandomChoices random;
  private boolean mayHaveGivenUpAnEnd;

  MajorityLoss(SimCluster cluster, RunLog runLog) {
    this.cluster = cluster;
    this.admin = cluster.admin();
    this.runLog = runLog;
    this.random = new RandomChoices(cluster.world().random());
  }

  /**
   * Says whether it lost the disks, which it does not where the cluster would lose its majority.
   */
  boolean play() {
    if (currentStatus().view().map().serving().size() < 5) {
      return false;
    }
    cluster.createTopic(TOPIC);
    cluster.publish(TOPIC, "a1");
    GroupConsumer member = join();
    expect(List.of("a1"), member);
    Cursor saved = cluster.read(TOPIC, Start.EARLIEST).cursor();

    ClusterMap map =
        cluster
            .awaitStatus(
                status ->
                    status.isServing()
                        && status.view().map().replicaSets().values().stream()
                            .allMatch(replicaSet -> replicaSet.move() == null))
            .view()
            .map();
    if (2 * (map.serving().size() - 2) <= map.roster().size()) {
      return false;
    }
    Segment segment = cluster.describe(TOPIC).ranges().getFirst();
    List<DiskId> replicas = random.some(3, segment.placement().replicas());
    List<DiskId> lost = replicas.subList(0, 2);
    List<VnodeId> leaderless = RaftRecovery.groupsWithoutMajority(map, lost);
    // A writer is never behind. What a Raft group's last replica may lack has scripted tests.
    Victim victim =
        random.any(
            lost.contains(segment.placement().writer()) && leaderless.isEmpty()
                ? List.of(Victim.values())
                : List.of(Victim.ACTIVE, Victim.SEALED));
    List<SimBroker> brokers = lost.stream().map(cluster::withDisk).toList();
    lose(brokers, cluster.withDisk(replicas.getLast()), victim);
    if (!leaderless.isEmpty()) {
      new RaftRecovery(cluster, runLog).recover(leaderless, brokers);
      cluster.acceptPossibleGaps();
      mayHaveGivenUpAnEnd = leaderless.contains(map.ring().ownerOf(TOPIC));
    }
    cluster.awaitStatus(status -> lost.stream().noneMatch(status.view().map()::isServing));
    if (victim.isSurvivorBehind()) {
      cluster.awaitAnswer(
          () -> admin.describeTopic(TOPIC),
          topic ->
              topic.offline().stream().anyMatch(range -> range.segment().equals(segment.id())));
    }
    cluster.await(member.leave());
    remedy(victim, join(), saved);
    currentStatus().offlineTopics().forEach(this::revive);
    return true;
  }

  private void lose(List<SimBroker> lost, SimBroker survivor, Victim victim) {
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
      revive(TOPIC);
      mayHaveGivenUpAnEnd = true;
    }
    cluster.publish(TOPIC, "a3");
    List<String> rest =
        switch (victim) {
          case ACTIVE, SEALED -> List.of("a2", "a3");
          case ACTIVE_WITH_SURVIVOR_BEHIND -> List.of(POSSIBLE_GAP, "a3");
          case SEALED_WITH_SURVIVOR_BEHIND -> List.of(GAP, "a3");
        };
    expect(rest, member);
    try (Reader reader = cluster.await(cluster.client().read(TOPIC, new Start.From(saved)))) {
      expect(rest, () -> cluster.await(reader.poll(1, WAIT)).records(), reader::skipExpired);
    }
  }

  /** Its writer may have sealed the range by itself since it was listed. */
  private void revive(String topic) {
    cluster.acceptPossibleGaps();
    try {
      cluster.await(admin.reviveTopic(topic));
    } catch (KeelException e) {
      if (e.code() != ErrorCode.CONFLICT || !cluster.describe(topic).offline().isEmpty()) {
        throw e;
      }
    }
  }

  private ClusterStatus currentStatus() {
    return cluster.awaitStatus(ClusterStatus::isServing);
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
    int needless = 0;
    for (int polls = 0; polls < values.size() + needless; polls++) {
      try {
        read.addAll(SimCluster.valuesOf(poll.get()));
      } catch (KeelException e) {
        if (e.code() == ErrorCode.CURSOR_EXPIRED) {
          read.add(GAP);
        } else if (e.code() != ErrorCode.POSSIBLE_GAP || !mayHaveGivenUpAnEnd) {
          throw e;
        } else if (values.contains(POSSIBLE_GAP) || needless == MAX_POSSIBLE_GAPS) {
          read.add(POSSIBLE_GAP);
        } else {
          needless++;
        }
        cluster.await(skip.get());
      }
    }
    if (!read.equals(values)) {
      throw new AssertionError("Expected " + values + " in " + TOPIC + ", but read " + read + ".");
    }
  }
}

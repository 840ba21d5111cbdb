package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.broker.raft.api.DiskFacts;
import dev.keel.broker.raft.api.LogEnd;
import dev.keel.broker.raft.api.RaftTransport;
import dev.keel.broker.raft.api.RoleListener;
import dev.keel.broker.raft.api.StateMachine;
import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.leader.LeaderState;
import dev.keel.broker.raft.log.RaftLogRecord;
import dev.keel.broker.raft.log.RaftLogRecovery;
import dev.keel.broker.raft.log.RaftLogWriter;
import dev.keel.broker.raft.log.SeededRaftLog;
import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.broker.raft.node.EntryApplier;
import dev.keel.broker.raft.node.FollowerProgressTracker;
import dev.keel.broker.raft.node.SurvivorLog;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.LoggedMove;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.ReplicaRecovery;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.codec.MalformedException;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.raft.core.Admission;
import dev.keel.raft.core.RaftRpc;
import dev.keel.raft.core.RaftTime;
import dev.keel.raft.core.StoredLog;
import dev.keel.runtime.Loop;
import dev.keel.storage.RaftLogStore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Multi-Raft: runs this broker's replicas of many Raft groups. It is made and used on the control
 * loop, and is the only user of its {@link RaftLogStore}.
 */
public final class RaftHost {
  private static final Logger LOG = LoggerFactory.getLogger(RaftHost.class);

  /**
   * Each leadership transfer pauses a group for an election, so only a few non-urgent ones begin in
   * one tick. The limit ramps up from one, since the target may be a process that has never led.
   */
  private static final int MAX_TRANSFERS_AT_ONCE = 4;

  private final RaftContext context;
  private final DiskId self;
  private final Map<VnodeId, List<Bytes>> unclaimedLogs;
  private final Map<VnodeId, RaftReplica<?, ?>> replicas = new LinkedHashMap<>();
  private final Consumer<Tenure> onSuperseded;
  private Runnable onEmptied = () -> {};
  private boolean isSuperseded;
  private long reviewAtMillis;
  private int transfersBegun;

  /**
   * {@code onSuperseded} is told, once, if a group names a later tenure of this disk than {@code
   * tenure}, which must not change once a replica has started.
   */
  public RaftHost(
      Loop control,
      DiskId self,
      Supplier<Tenure> tenure,
      Consumer<Tenure> onSuperseded,
      RaftLogStore raftLogs,
      RaftTransport transport,
      DiskFacts disks,
      IntSupplier timeoutDoublings,
      long minBytesBetweenSnapshots) {
    this.context =
        new RaftContext(
            control,
            new PauseExcludingClock(control, timeoutDoublings),
            tenure,
            raftLogs,
            transport,
            disks,
            minBytesBetweenSnapshots);
    this.self = self;
    this.onSuperseded = onSuperseded;
    this.unclaimedLogs = new HashMap<>(raftLogs.takeRecovered());
    raftLogs.onRewriteRequested(this::rewriteLog);
    control.every(PauseExcludingClock.TICK, this::tick);
  }

  /**
   * Applies a group's latest replica set, which must be on disk already. If this disk's incarnation
   * has ended, its replica is stopped and its Raft log deleted. The survivor of a new recovery is
   * stopped too, but keeps its log.
   *
   * @return whether the replica set gives this disk a replica that is yet to be {@link #start
   *     started}
   */
  public boolean update(VnodeId group, ReplicaSet replicaSet) {
    Optional<ReplicaIncarnation> incarnation = replicaSet.incarnationOf(self);
    RaftReplica<?, ?> replica = replicas.get(group);
    if (replica != null && incarnation.equals(Optional.of(replica.replicaSetView().self()))) {
      if (!isSurvivor(replicaSet)
          || Objects.equals(
              replicaSet.recovery(), replica.replicaSetView().replicaSet().recovery())) {
        replica.replicaSetView().update(replicaSet);
        return false;
      }
      replicas.remove(group);
      unclaimedLogs.put(group, replica.saveLog());
      replica.stop();
      return true;
    }
    if (replica != null) {
      replicas.remove(group);
      replica.stop();
      context.raftLogs().replace(group, List.of());
    } else if (incarnation.isEmpty() && unclaimedLogs.remove(group) != null) {
      context.raftLogs().replace(group, List.of());
    }
    return incarnation.isPresent();
  }

  /**
   * Starts this disk's replica of a group, from its Raft log if it has one of this incarnation. A
   * snapshot is restored before this returns, and later entries are applied once they are known to
   * be committed.
   */
  public <C, R> void start(
      VnodeId group,
      ReplicaSet replicaSet,
      Codec<C> commands,
      StateMachine<C, R> machine,
      RoleListener<C, R> listener) {
    check(!replicas.containsKey(group), "a group is started once");
    check(!awaitsRecovery(group, replicaSet), "a survivor is recovered before it is started");
    RaftLogRecovery log = openLog(group, replicaSet);
    unclaimedLogs.remove(group);
    replicas.put(group, new RaftReplica<>(context, log, commands, machine, listener));
  }

  /**
   * {@code restart} must {@link #start} the replica that has just been stopped and emptied, because
   * it had applied entries that its group lost with a disk that counts as empty.
   */
  public void onEmptied(Runnable restart) {
    onEmptied = restart;
  }

  /** Whether a replica that is yet to be started must first {@link #recover}. */
  public boolean awaitsRecovery(VnodeId group, ReplicaSet replicaSet) {
    return isSurvivor(replicaSet)
        && !SurvivorLog.hasUndergone(
            openLog(group, replicaSet), requireNonNull(replicaSet.recovery()));
  }

  /**
   * Carries out the replica set's recovery on the survivor, in one atomic write. Its whole log is
   * applied, committed or not, and then {@code command}, in a term far above any that was used.
   *
   * @param scratch an empty state machine, which must tell nobody of what it is given
   */
  public <C, R> void recover(
      VnodeId group,
      ReplicaSet replicaSet,
      Codec<C> commands,
      StateMachine<C, R> scratch,
      C command) {
    check(!hosts(group) && awaitsRecovery(group, replicaSet), "a recovery is carried out once");
    RaftLogRecovery log = openLog(group, replicaSet);
    replaceUnclaimed(
        log.replicaSetView(),
        SurvivorLog.force(
            log.stored(),
            requireNonNull(replicaSet.recovery()),
            new EntryApplier<>(commands, scratch, context.minBytesBetweenSnapshots()),
            commands.encode(command)));
  }

  /** How far the replica here has come, if one is running. */
  public Optional<LogEnd> logEndOf(VnodeId group) {
    return Optional.ofNullable(replicas.get(group)).map(RaftReplica::logEnd);
  }

  /** The commands that the replica here has in its log, and does not know to be committed. */
  public Stream<Bytes> unappliedCommands(VnodeId group) {
    return Stream.ofNullable(replicas.get(group)).flatMap(RaftReplica::unappliedCommands);
  }

  /** Whether the message is a leader's or a candidate's request. */
  public static boolean isRequest(Bytes message) {
    return decode(message)
        .map(RaftEnvelope::message)
        .filter(
            rpc ->
                rpc instanceof RaftRpc.AppendEntries
                    || rpc instanceof RaftRpc.InstallSnapshot
                    || rpc instanceof RaftRpc.RequestPreVote
                    || rpc instanceof RaftRpc.RequestVote)
        .isPresent();
  }

  /** For each running replica whose group has ever moved. */
  public List<LoggedMove> latestMoves() {
    return replicas.values().stream().flatMap(replica -> replica.latestMove().stream()).toList();
  }

  public boolean leads(VnodeId group) {
    return leaderStateOf(group).isPresent();
  }

  /** Whether this disk has a Raft log for a group whose replica has not been started. */
  public boolean hasLog(VnodeId group) {
    return unclaimedLogs.containsKey(group);
  }

  /**
   * Gives a replica that is yet to be started a Raft log that begins with a snapshot. Every replica
   * that is seeded must get the same state, terms and admissions. The group's first leader has a
   * later term than {@code term}, and the snapshot has {@code logTerm}.
   */
  public void seed(
      VnodeId group,
      ReplicaSet replicaSet,
      Term term,
      Term logTerm,
      List<Admission> admissions,
      List<Bytes> state) {
    check(!hosts(group) && !hasLog(group), "only a new replica is seeded");
    replaceUnclaimed(
        viewOf(group, replicaSet),
        SeededRaftLog.of(replicaSet, term, logTerm, admissions, EntryApplier.firstSnapshot(state)));
  }

  /**
   * The tenures that the log of the replica here names. All have begun, so a group that is seeded
   * only after this call may admit them from its start: none can have lost a write of that group.
   */
  public List<Admission> admissionsOf(VnodeId group) {
    return requireNonNull(replicas.get(group)).admissions();
  }

  /**
   * For each group here that has no leader only because of the restart rule, the silent disks that
   * it waits for.
   */
  public Map<VnodeId, List<DiskId>> awaitedDisks() {
    Map<VnodeId, List<DiskId>> awaited = new LinkedHashMap<>();
    replicas.forEach((group, replica) -> awaited.put(group, replica.awaitedDisks()));
    awaited.values().removeIf(List::isEmpty);
    return awaited;
  }

  /** Another broker that leads the group or is about to, as far as the replica here knows. */
  public @Nullable LeaderHint likelyLeaderOf(VnodeId group) {
    RaftReplica<?, ?> replica = replicas.get(group);
    return replica == null ? null : replica.likelyLeader();
  }

  public boolean hosts(VnodeId group) {
    return replicas.containsKey(group);
  }

  /**
   * Has a group that is led here carry out a move, and says how far it has come. Asking again is
   * harmless. Moves come from committed maps, and each only after the last has ended.
   */
  public Result<ReplicaMove.Stage> moveReplica(VnodeId group, ReplicaMove move) {
    return leaderStateOf(group)
        .map(leaderState -> Result.ok(leaderState.moveReplica(move)))
        .orElse(Result.failed(Failure.notLeader(null)));
  }

  /** The newcomers that have long not answered, if the group is led here. */
  public List<DiskId> newcomersOutOfReach(VnodeId group) {
    return leaderStateOf(group).map(LeaderState::newcomersOutOfReach).orElse(List.of());
  }

  /**
   * Answers, for a group that is led here, whether every voter is caught up and has been heard from
   * since this call. It confirms the term too.
   */
  public void checkVoters(VnodeId group, Callback<Boolean> done) {
    leaderStateOf(group)
        .ifPresentOrElse(
            leaderState -> leaderState.checkVoters(done), () -> done.fail(Failure.notLeader(null)));
  }

  /** Takes a message from a peer. One that is malformed, or not for a replica here, is ignored. */
  public void receive(DiskId from, VnodeId group, Bytes message) {
    RaftReplica<?, ?> replica = replicas.get(group);
    RaftEnvelope envelope = replica == null ? null : decode(message).orElse(null);
    if (replica == null || envelope == null) {
      return;
    }
    replica.receive(envelope.open(from, self));
    if (!isSuperseded && replica.latestTenure().isAfter(context.tenure().get())) {
      isSuperseded = true;
      onSuperseded.accept(replica.latestTenure());
    }
    StoredLog emptied = replica.logToRestartFrom();
    if (emptied != null) {
      LOG.warn(
          "Raft group {} has lost entries with a disk that is gone. The replica here had applied them, and begins again from its leader.",
          group);
      replicas.remove(group);
      replica.stop();
      replaceUnclaimed(replica.replicaSetView(), emptied);
      onEmptied.run();
    }
  }

  /**
   * The peer's connection has closed or timed out, so each group that it led holds an election. If
   * the other replicas still hear from it, they refuse the pre-vote, and nothing changes.
   */
  public void suspect(DiskId peer) {
    replicas.values().forEach(replica -> replica.suspect(peer));
  }

  /** A connection to the peer is up, so whatever was waiting to try it again does so now. */
  public void reachable(DiskId peer) {
    replicas.values().forEach(replica -> replica.reachable(peer));
  }

  private boolean isSurvivor(ReplicaSet replicaSet) {
    ReplicaRecovery recovery = replicaSet.recovery();
    return recovery != null
        && replicaSet.incarnationOf(self).equals(Optional.of(recovery.survivor()));
  }

  /**
   * Reads the log of a replica that is yet to be started. That of an earlier incarnation is
   * emptied.
   */
  private RaftLogRecovery openLog(VnodeId group, ReplicaSet replicaSet) {
    ReplicaSetView replicaSetView = viewOf(group, replicaSet);
    Bytes opening = RaftLogRecord.CODEC.encode(new RaftLogRecord.Opened(replicaSetView.self()));
    List<Bytes> records = unclaimedLogs.get(group);
    if (records == null || records.isEmpty() || !records.getFirst().equals(opening)) {
      records = List.of(opening);
      context.raftLogs().replace(group, records);
      unclaimedLogs.put(group, records);
    }
    return new RaftLogRecovery(replicaSetView, records, context.raftLogs().chunksOf(group));
  }

  private ReplicaSetView viewOf(VnodeId group, ReplicaSet replicaSet) {
    return new ReplicaSetView(
        group, replicaSet.incarnationOf(self).orElseThrow(), replicaSet, context.disks());
  }

  private void replaceUnclaimed(ReplicaSetView replica, StoredLog log) {
    unclaimedLogs.put(
        replica.group(),
        new RaftLogWriter(context.raftLogs(), replica.group(), replica.self()).replace(log));
  }

  private Optional<LeaderState<?, ?>> leaderStateOf(VnodeId group) {
    return Optional.ofNullable(replicas.get(group)).flatMap(RaftReplica::leaderState);
  }

  private void rewriteLog(VnodeId group) {
    RaftReplica<?, ?> replica = replicas.get(group);
    if (replica != null) {
      replica.rewriteLog();
    } else if (unclaimedLogs.containsKey(group)) {
      context.raftLogs().replace(group, unclaimedLogs.get(group));
    }
  }

  private void tick() {
    context.clock().tick();
    RaftTime now = context.clock().now();
    replicas.values().forEach(replica -> replica.tick(now));
    if (now.millis() >= reviewAtMillis) {
      reviewAtMillis = now.millis() + FollowerProgressTracker.TICK_MILLIS;
      reviewFollowers();
    }
  }

  private void reviewFollowers() {
    int allowed = Math.min(transfersBegun + 1, MAX_TRANSFERS_AT_ONCE);
    transfersBegun = 0;
    for (RaftReplica<?, ?> replica : replicas.values()) {
      if (replica.reviewFollowers(transfersBegun < allowed)) {
        transfersBegun++;
      }
    }
  }

  private static Optional<RaftEnvelope> decode(Bytes message) {
    try {
      return Optional.of(RaftEnvelope.CODEC.decode(message));
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }
}

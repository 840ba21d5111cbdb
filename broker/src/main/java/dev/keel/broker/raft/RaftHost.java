package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.broker.raft.api.LogEnd;
import dev.keel.broker.raft.api.RaftTransport;
import dev.keel.broker.raft.api.RoleListener;
import dev.keel.broker.raft.api.StateMachine;
import dev.keel.broker.raft.api.WatermarkStore;
import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.leader.LeaderState;
import dev.keel.broker.raft.log.RaftLogRecord;
import dev.keel.broker.raft.log.RaftLogRecovery;
import dev.keel.broker.raft.log.SeededRaftLog;
import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.broker.raft.message.RaftRpc;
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
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.codec.MalformedException;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.runtime.Loop;
import dev.keel.storage.RaftLogStore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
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
  private Runnable onDivergence = () -> check(false, "a leader has every committed entry");
  private int transfersBegun;

  /** {@code isFit} says whether a disk's broker should lead, this one's included. */
  public RaftHost(
      Loop control,
      DiskId self,
      RaftLogStore raftLogs,
      WatermarkStore watermarks,
      RaftTransport transport,
      Predicate<DiskId> isFit,
      Predicate<DiskId> isSlow,
      IntSupplier timeoutDoublings,
      long minBytesBetweenSnapshots) {
    this.context =
        new RaftContext(
            control,
            new PauseExcludingClock(control, timeoutDoublings),
            raftLogs,
            watermarks,
            transport,
            isFit,
            isSlow,
            minBytesBetweenSnapshots);
    this.self = self;
    this.unclaimedLogs = new HashMap<>(raftLogs.takeRecovered());
    raftLogs.onRewriteRequested(this::rewriteLog);
    context.clock().schedule(this, FollowerProgressTracker.TICK_MILLIS, this::tick);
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
   * Stops the replicas of all other groups. A group leaves the map only when a late rollback takes
   * back the split that made it. Its log stays, since its parent may yet have it reinstated.
   */
  public void runOnly(Set<VnodeId> groups) {
    for (VnodeId group : List.copyOf(replicas.keySet())) {
      if (!groups.contains(group)) {
        LOG.warn(
            "The split that made {} has been taken back, since a disk was restored from an old copy.",
            group);
        RaftReplica<?, ?> replica = requireNonNull(replicas.remove(group));
        unclaimedLogs.put(group, replica.saveLog());
        replica.stop();
      }
    }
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

  /** Has each replica skip some terms. Call it in the turn in which they were started. */
  public void skipTerms(ToIntFunction<ReplicaSet> gap) {
    replicas
        .values()
        .forEach(
            replica -> replica.skipTerms(gap.applyAsInt(replica.replicaSetView().replicaSet())));
  }

  /**
   * {@code restart} must {@link #start} the replica that has just been stopped because it had
   * applied entries that its leader lacks. Only a disk's rollback that was caught late does that.
   */
  public void onDivergence(Runnable restart) {
    onDivergence = restart;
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
    replaceUnclaimed(
        group,
        SurvivorLog.force(
            context,
            openLog(group, replicaSet),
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

  /**
   * Whether the log here proves that a leader of a later term was established before any unapplied
   * command that is {@code excluded}.
   */
  public boolean hadLeaderAfter(VnodeId group, Term term, Predicate<Bytes> excluded) {
    RaftReplica<?, ?> replica = replicas.get(group);
    return replica != null && replica.hadLeaderAfter(term, excluded);
  }

  /** The term in which the sender's log ends, if the message is a leader's or a candidate's. */
  public static Optional<Term> termOfSendersLog(Bytes message) {
    return decode(message)
        .flatMap(
            envelope ->
                switch (envelope.message()) {
                  case RaftRpc.AppendEntries append -> Optional.of(new Term(append.term()));
                  case RaftRpc.InstallSnapshot offer -> Optional.of(new Term(offer.term()));
                  case RaftRpc.RequestPreVote request -> Optional.of(new Term(request.lastTerm()));
                  case RaftRpc.RequestVote request -> Optional.of(new Term(request.lastTerm()));
                  default -> Optional.empty();
                });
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
   * that is seeded must get the same state and terms. The group's first leader has a later term
   * than {@code term}, and the snapshot has {@code logTerm}.
   */
  public void seed(
      VnodeId group, ReplicaSet replicaSet, Term term, Term logTerm, List<Bytes> state) {
    check(!hosts(group) && !hasLog(group), "only a new replica is seeded");
    List<Bytes> records =
        SeededRaftLog.of(
            context.raftLogs(),
            group,
            replicaSet.incarnationOf(self).orElseThrow(),
            replicaSet,
            term,
            logTerm,
            EntryApplier.firstSnapshot(state));
    replaceUnclaimed(group, records);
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

  /**
   * The voters of a group that is led here. Empty while they are changing, or if the log has a move
   * that is later than the map of that epoch.
   */
  public List<ReplicaIncarnation> votersAsOf(VnodeId group, long mapEpoch) {
    return leaderStateOf(group).map(leader -> leader.votersAsOf(mapEpoch)).orElse(List.of());
  }

  /**
   * Has a group that is led here undo any unfinished move that the map of that epoch should know.
   */
  public void cancelMoveUpTo(VnodeId group, long mapEpoch) {
    leaderStateOf(group).ifPresent(leader -> leader.cancelMoveUpTo(mapEpoch));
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
    if (replica == null || envelope == null || !replica.admits(from, envelope)) {
      return;
    }
    List<Bytes> kept = replica.logToRestartFrom(envelope.message());
    if (kept == null) {
      replica.receive(from, envelope);
      return;
    }
    LOG.warn(
        "This replica of Raft group {} has applied entries that its leader {} lacks, since a disk was restored from an old copy. It gives them up, and follows the leader.",
        group,
        from);
    replicas.remove(group);
    replica.stop();
    replaceUnclaimed(group, kept);
    onDivergence.run();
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
    ReplicaSetView replicaSetView =
        new ReplicaSetView(
            group, replicaSet.incarnationOf(self).orElseThrow(), replicaSet, context.isFit());
    Bytes opening = RaftLogRecord.CODEC.encode(new RaftLogRecord.Opened(replicaSetView.self()));
    List<Bytes> records = unclaimedLogs.get(group);
    if (records == null || records.isEmpty() || !records.getFirst().equals(opening)) {
      records = List.of(opening);
      replaceUnclaimed(group, records);
    }
    return new RaftLogRecovery(replicaSetView, records, context.raftLogs().chunksOf(group));
  }

  private void replaceUnclaimed(VnodeId group, List<Bytes> records) {
    context.raftLogs().replace(group, records);
    unclaimedLogs.put(group, records);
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
    context.clock().schedule(this, FollowerProgressTracker.TICK_MILLIS, this::tick);
    int allowed = Math.min(transfersBegun + 1, MAX_TRANSFERS_AT_ONCE);
    transfersBegun = 0;
    for (RaftReplica<?, ?> replica : replicas.values()) {
      if (replica.tick(transfersBegun < allowed)) {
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

package dev.keel.broker.raft.node;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.limits.RaftTimings;
import dev.keel.broker.raft.api.LogEnd;
import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.log.MicroRaftModels;
import dev.keel.broker.raft.log.MicroRaftStore;
import dev.keel.broker.raft.log.RaftConfiguration;
import dev.keel.broker.raft.log.RaftEntryPayload;
import dev.keel.broker.raft.log.RaftEntryPayload.Commands;
import dev.keel.broker.raft.log.RaftLogRecovery;
import dev.keel.broker.raft.log.ReplicaEndpoint;
import dev.keel.broker.raft.log.UnflushedWrites;
import dev.keel.broker.raft.message.InboundRpcConverter;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.LoggedMove;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.TermBlocks;
import dev.keel.runtime.Deferred;
import io.microraft.MembershipChangeMode;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.statemachine.NoOp;
import io.microraft.impl.task.VoterChangeTask;
import io.microraft.model.log.BaseLogEntry;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One MicroRaft node, run on the caller's thread. Each call does all the work that it causes before
 * it returns. Nothing is called back from inside MicroRaft, where an exception would be lost: the
 * owner is told that something may have changed, and looks at the state and at its futures.
 */
public final class MicroRaftNode {

  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderHeartbeatPeriodMillis(RaftTimings.HEARTBEAT_MILLIS)
          .setLeaderHeartbeatTimeoutMillis(RaftTimings.LEADER_TIMEOUT_MILLIS)
          .setLeaderElectionTimeoutMillis(150)
          .setCommitCountToTakeSnapshot(2_000)
          .setMaxPendingLogEntryCount(500)
          .setAppendEntriesRequestBatchSize(256)
          .setTransferSnapshotsFromFollowersEnabled(false)
          .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
          .build();

  private final ReplicaSetView replicaSetView;
  private final MicroRaftStore store;
  private final EntryApplier<?, ?> applier;
  private final Deferred onChange;
  private final MicroRaftExecutor executor;
  private final RaftNodeImpl raft;

  public MicroRaftNode(
      RaftContext context,
      RaftLogRecovery recovery,
      UnflushedWrites unflushed,
      EntryApplier<?, ?> applier,
      Deferred onChange) {
    this.replicaSetView = recovery.replicaSetView();
    this.store =
        new MicroRaftStore(context.raftLogs(), replicaSetView, unflushed, recovery.discardedFor());
    this.applier = applier;
    this.onChange = onChange;
    this.executor = new MicroRaftExecutor(context.clock(), this::process);
    this.raft =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(replicaSetView.group())
                .setRestoredState(recovery.state())
                .setConfig(CONFIG)
                .setExecutor(executor)
                .setTransport(executor)
                .setStore(store)
                .setStateMachine(applier)
                .setModelFactory(MicroRaftModels.FACTORY)
                .setClock(context.clock().timeoutClock())
                .setRandom(Random.from(context.loop().random()))
                .build();
  }

  public void start() {
    finish(raft.start());
    process();
  }

  public void stop() {
    executor.close();
  }

  void handle(ReplicaIncarnation from, RaftRpc message) {
    // MicroRaft would go on serving a snapshot after stepping down. Here only a leader sends one.
    if (raft.state().role() == RaftRole.LEADER || !(message instanceof RaftRpc.RequestChunk)) {
      raft.handle(InboundRpcConverter.convert(replicaSetView.group(), from, message));
      process();
    }
  }

  /** Stops trusting the leader, if the leader is {@code peer}. */
  public void suspect(DiskId peer) {
    RaftEndpoint leader = raft.state().leader();
    if (leader != null && ReplicaEndpoint.incarnationOf(leader).disk().equals(peer)) {
      raft.suspect(leader);
      process();
    }
  }

  public void reachable(ReplicaIncarnation peer) {
    raft.reachable(new ReplicaEndpoint(peer));
    process();
  }

  public <T> CompletableFuture<Ordered<T>> replicate(Commands commands) {
    return processed(raft.replicate(commands));
  }

  public void replicateMove(ReplicaMove move) {
    begin(raft.replicate(new RaftEntryPayload.MoveIntent(move)));
  }

  public void changeMembership(ReplicaIncarnation subject, MembershipChangeMode mode) {
    begin(raft.changeMembership(new ReplicaEndpoint(subject), mode, configuration().index()));
  }

  /** Enters a joint configuration, or leaves it. */
  public void changeVoters(RaftConfiguration joint, VoterChangeTask.Step step) {
    begin(raft.changeVoters(joint.voterChange(), step));
  }

  public CompletableFuture<?> beginReadIndexRound() {
    return processed(
        raft.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()));
  }

  public CompletableFuture<?> transferTo(ReplicaIncarnation target) {
    return processed(raft.transferLeadership(new ReplicaEndpoint(target)));
  }

  /** A follower counts toward a commit only up to its limit. */
  void limitCommits(ToLongFunction<ReplicaIncarnation> limit) {
    raft.limitCommits(follower -> limit.applyAsLong(ReplicaEndpoint.incarnationOf(follower)));
  }

  /** After a limit has risen. */
  void tryToCommit() {
    executor.execute(
        () -> {
          if (leads(term())) {
            raft.tryAdvanceCommitIndex();
          }
        });
    process();
  }

  void stepDown() {
    raft.toFollower(raft.state().term());
    process();
  }

  /** Raft allows any replica to move to a later term at any time. */
  public void skipTerms(int gap) {
    if (gap > 0 && TermBlocks.hasRoomToSkip(new Term(raft.state().term()), gap)) {
      raft.toFollower(raft.state().term() + gap);
      process();
    }
  }

  public void takeSnapshot() {
    finish(raft.takeSnapshot());
  }

  /** The logs of hundreds of vnodes, each too short for a snapshot, could outgrow a full disk. */
  public void rewriteLog() {
    if (applier.isWorthCompacting()) {
      takeSnapshot();
    } else {
      store.rewrite(raft.state());
    }
  }

  /** The records of the Raft log, from which another node can be started. */
  public List<Bytes> saveLog() {
    return store.rewrite(raft.state());
  }

  /** The entries that are not known to be committed. */
  public Stream<Object> unappliedOperations() {
    return LongStream.rangeClosed(commitIndex() + 1, lastEntry().getIndex())
        .mapToObj(index -> raft.state().log().getLogEntry(index).getOperation());
  }

  /** The latest move in the log, committed or not. */
  public Optional<LoggedMove> latestMove() {
    Stream<ReplicaMove> uncommitted =
        unappliedOperations()
            .filter(RaftEntryPayload.MoveIntent.class::isInstance)
            .map(intent -> ((RaftEntryPayload.MoveIntent) intent).move());
    return Stream.concat(Stream.ofNullable(committedMove()), uncommitted)
        .reduce((earlier, later) -> later.supersedes(earlier) ? later : earlier)
        .map(move -> new LoggedMove(replicaSetView.group(), move, configuration().all().toList()));
  }

  public LogEnd logEnd() {
    return new LogEnd(term(), new Term(lastEntry().getTerm()), lastEntry().getIndex());
  }

  public void drainOutbox(BiConsumer<ReplicaIncarnation, RaftRpc> send) {
    executor.drainOutbox(send);
  }

  public Term term() {
    return new Term(raft.state().term());
  }

  public @Nullable LeaderHint leader() {
    return hint(raft.state().leader());
  }

  /** The leader, or failing that the candidate that this replica has voted for. */
  public @Nullable LeaderHint likelyLeader() {
    LeaderHint leader = leader();
    LeaderHint likely = leader != null ? leader : hint(raft.state().votedEndpoint());
    return likely == null || likely.leader().equals(replicaSetView.self().disk()) ? null : likely;
  }

  public boolean leads(Term term) {
    return raft.state().role() == RaftRole.LEADER && raft.state().term() == term.value();
  }

  /** Whether work that was begun in {@code term} is done. Only the term's end may make it fail. */
  public boolean hasSucceeded(CompletableFuture<?> work, Term term) {
    if (work.isCompletedExceptionally() && leads(term)) {
      throw new IllegalStateException("MicroRaft failed its own leader.", work.exceptionNow());
    }
    return work.isDone() && !work.isCompletedExceptionally();
  }

  /** Whether it leads, and has applied an entry of its own term, and so all that came before. */
  public boolean isEstablished() {
    return raft.state().role() == RaftRole.LEADER && raft.canQueryLinearizable();
  }

  boolean isCandidate() {
    return raft.state().role() == RaftRole.CANDIDATE;
  }

  /** Whether it has no leader, and no election of its own that is still within its timeout. */
  boolean seeksElection() {
    return raft.mayPreVote() && raft.state().leader() == null;
  }

  BaseLogEntry lastEntry() {
    return raft.state().log().lastLogOrSnapshotEntry();
  }

  /** Its index and term are zero if there is none. */
  BaseLogEntry snapshot() {
    return raft.state().log().snapshotEntry();
  }

  /** For the snapshot's index, or a later one in the log. */
  int termAt(long index) {
    return (index == snapshot().getIndex() ? snapshot() : raft.state().log().getLogEntry(index))
        .getTerm();
  }

  public long commitIndex() {
    return raft.state().commitIndex();
  }

  public Term lastAppliedTerm() {
    return new Term(termAt(commitIndex()));
  }

  public boolean isAllCommitted() {
    return commitIndex() == lastEntry().getIndex();
  }

  /** The number of a leader's latest ReadIndex round. */
  public long lastReadIndexRound() {
    return raft.state().leaderState().queryState().querySequenceNumber();
  }

  /** What a leader knows of {@code peer}, if that is a member. */
  @Nullable FollowerState follower(ReplicaIncarnation peer) {
    return raft.state().leaderState().getFollowerStateOrNull(new ReplicaEndpoint(peer));
  }

  /** By the latest change in the log, committed or not. */
  public RaftConfiguration configuration() {
    return RaftConfiguration.of(raft.getEffectiveMembers());
  }

  public List<ReplicaIncarnation> otherVoters() {
    return raft.state().remoteVotingMembers().stream().map(ReplicaEndpoint::incarnationOf).toList();
  }

  boolean isVoter() {
    return raft.state().isVotingMember(raft.getLocalEndpoint());
  }

  public boolean isChangingMembers() {
    return raft.getEffectiveMembers().getLogIndex() != raft.getCommittedMembers().getLogIndex();
  }

  public @Nullable ReplicaMove committedMove() {
    return applier.committedMove();
  }

  private @Nullable LeaderHint hint(@Nullable RaftEndpoint endpoint) {
    return endpoint == null
        ? null
        : new LeaderHint(
            replicaSetView.group(), term(), ReplicaEndpoint.incarnationOf(endpoint).disk());
  }

  private void process() {
    runTasks();
    if (applier.wantsSnapshot()) {
      takeSnapshot();
    }
    onChange.request();
  }

  private void runTasks() {
    while (executor.runNext()) {
      applier.throwIfFailed();
      store.write(raft.state());
    }
  }

  private <F> F processed(F future) {
    process();
    return future;
  }

  /** For an entry whose commit shows in the state, so that nobody need wait for its future. */
  private void begin(CompletableFuture<?> entry) {
    process();
    check(!entry.isCompletedExceptionally(), "a leader's entry enters its log");
  }

  private void finish(CompletableFuture<?> future) {
    runTasks();
    check(future.isDone(), "a local task needs no other replica");
    future.join();
  }
}

package dev.keel.broker.raft;

import static dev.keel.protocol.Invariant.check;

import dev.keel.broker.raft.Operation.Commands;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Move;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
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
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One MicroRaft node, run on the caller's thread. Each call does all the work that it causes before
 * it returns. Nothing is called back from inside MicroRaft, where an exception would be lost: the
 * owner is told that something may have changed, and looks at the state and at its futures.
 */
final class Node {
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
  static final long HEARTBEAT_MILLIS = 100;
  static final long SILENCE_MILLIS = 500;

  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderHeartbeatPeriodMillis(HEARTBEAT_MILLIS)
          .setLeaderHeartbeatTimeoutMillis(SILENCE_MILLIS)
          .setLeaderElectionTimeoutMillis(150)
          .setCommitCountToTakeSnapshot(2_000)
          .setMaxPendingLogEntryCount(500)
          .setAppendEntriesRequestBatchSize(256)
          .setTransferSnapshotsFromFollowersEnabled(false)
          .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
          .build();

  private final Roster roster;
  private final LedgerStore store;
  private final Applier<?, ?> applier;
  private final Deferred onChange;
  private final Workbench bench;
  private final RaftNodeImpl raft;

  Node(
      Surroundings host,
      Recovery recovery,
      Unflushed unflushed,
      Applier<?, ?> applier,
      Deferred onChange) {
    this.roster = recovery.roster();
    this.store = new LedgerStore(host.ledgers(), roster, unflushed);
    this.applier = applier;
    this.onChange = onChange;
    this.bench = new Workbench(host.clock(), this::work);
    this.raft =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(roster.group())
                .setRestoredState(recovery.state())
                .setConfig(CONFIG)
                .setExecutor(bench)
                .setTransport(bench)
                .setStore(store)
                .setStateMachine(applier)
                .setModelFactory(MODELS)
                .setClock(host.clock())
                .setRandom(Random.from(host.loop().random()))
                .build();
  }

  void start() {
    finish(raft.start());
    work();
  }

  void stop() {
    bench.close();
  }

  void handle(Tenure from, Message message) {
    // MicroRaft would go on serving a snapshot after stepping down. Here only a leader sends one.
    if (raft.state().role() == RaftRole.LEADER || !(message instanceof Message.PieceWanted)) {
      raft.handle(Inbound.translate(roster.group(), from, message));
      work();
    }
  }

  /** Gives up on the leader, if that is on this disk. */
  void suspect(DiskId peer) {
    RaftEndpoint leader = raft.state().leader();
    if (leader != null && Endpoint.tenureOf(leader).disk().equals(peer)) {
      raft.suspect(leader);
      work();
    }
  }

  void reachable(Tenure peer) {
    raft.reachable(new Endpoint(peer));
    work();
  }

  <T> CompletableFuture<Ordered<T>> replicate(Commands commands) {
    return worked(raft.replicate(commands));
  }

  void aimAt(Move move) {
    begin(raft.replicate(new Operation.Aim(move)));
  }

  void change(Tenure subject, MembershipChangeMode mode) {
    begin(raft.changeMembership(new Endpoint(subject), mode, members().index()));
  }

  CompletableFuture<?> beginRound() {
    return worked(
        raft.query(NoOp.INSTANCE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()));
  }

  CompletableFuture<?> transferTo(Tenure heir) {
    return worked(raft.transferLeadership(new Endpoint(heir)));
  }

  void stepDown() {
    raft.toFollower(raft.state().term());
    work();
  }

  void takeSnapshot() {
    finish(raft.takeSnapshot());
  }

  /** The logs of hundreds of vnodes, each too short for a snapshot, could outgrow a full disk. */
  void rewriteLedger() {
    if (applier.isWorthCompacting()) {
      takeSnapshot();
    } else {
      store.rewrite(raft.state());
    }
  }

  void emptyOutbox(BiConsumer<Tenure, Message> post) {
    bench.emptyOutbox(post);
  }

  Term term() {
    return new Term(raft.state().term());
  }

  @Nullable LeaderHint leader() {
    return hint(raft.state().leader());
  }

  /** The leader, or failing that the candidate that this replica has voted for. */
  @Nullable LeaderHint likelyLeader() {
    LeaderHint leader = leader();
    LeaderHint likely = leader != null ? leader : hint(raft.state().votedEndpoint());
    return likely == null || likely.leader().equals(roster.self().disk()) ? null : likely;
  }

  boolean leads(Term term) {
    return raft.state().role() == RaftRole.LEADER && raft.state().term() == term.value();
  }

  /** Whether work that was begun in {@code term} is done. Only the term's end may make it fail. */
  boolean hasSucceeded(CompletableFuture<?> work, Term term) {
    if (work.isCompletedExceptionally() && leads(term)) {
      throw new IllegalStateException("MicroRaft failed its own leader.", work.exceptionNow());
    }
    return work.isDone() && !work.isCompletedExceptionally();
  }

  /** Whether it leads, and has applied an entry of its own term, and so all that came before. */
  boolean isEstablished() {
    return raft.state().role() == RaftRole.LEADER && raft.canQueryLinearizable();
  }

  boolean isLeaderlessFollower() {
    return raft.state().role() == RaftRole.FOLLOWER && raft.state().leader() == null;
  }

  BaseLogEntry lastEntry() {
    return raft.state().log().lastLogOrSnapshotEntry();
  }

  long commitIndex() {
    return raft.state().commitIndex();
  }

  boolean isAllCommitted() {
    return commitIndex() == lastEntry().getIndex();
  }

  /** The number of a leader's latest confirming round. */
  long lastRound() {
    return raft.state().leaderState().queryState().querySequenceNumber();
  }

  /** What a leader knows of {@code peer}, if that is a member. */
  @Nullable FollowerState follower(Tenure peer) {
    return raft.state().leaderState().getFollowerStateOrNull(new Endpoint(peer));
  }

  /** By the latest change in the log, committed or not. */
  Members members() {
    return Members.of(raft.getEffectiveMembers());
  }

  List<Tenure> otherVoters() {
    return raft.state().remoteVotingMembers().stream().map(Endpoint::tenureOf).toList();
  }

  boolean isVoter() {
    return raft.state().isVotingMember(raft.getLocalEndpoint());
  }

  boolean isChangingMembers() {
    return raft.getEffectiveMembers().getLogIndex() != raft.getCommittedMembers().getLogIndex();
  }

  @Nullable Move aim() {
    return applier.aim();
  }

  private @Nullable LeaderHint hint(@Nullable RaftEndpoint endpoint) {
    return endpoint == null
        ? null
        : new LeaderHint(roster.group(), term(), Endpoint.tenureOf(endpoint).disk());
  }

  private void work() {
    runTasks();
    if (applier.wantsSnapshot()) {
      takeSnapshot();
    }
    onChange.request();
  }

  private void runTasks() {
    while (bench.runNext()) {
      applier.throwIfBroken();
      store.write(raft.state());
    }
  }

  private <F> F worked(F future) {
    work();
    return future;
  }

  /** For an entry whose commit shows in the state, so that nobody need wait for its future. */
  private void begin(CompletableFuture<?> entry) {
    work();
    check(!entry.isCompletedExceptionally(), "a leader's entry enters its log");
  }

  private void finish(CompletableFuture<?> future) {
    runTasks();
    check(future.isDone(), "a local task needs no other replica");
    future.join();
  }
}

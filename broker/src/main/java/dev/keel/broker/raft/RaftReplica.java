package dev.keel.broker.raft;

import dev.keel.broker.raft.api.LogEnd;
import dev.keel.broker.raft.api.RoleListener;
import dev.keel.broker.raft.api.StateMachine;
import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.leader.LeaderState;
import dev.keel.broker.raft.log.RaftLogRecovery;
import dev.keel.broker.raft.log.SeededRaftLog;
import dev.keel.broker.raft.node.EntryApplier;
import dev.keel.broker.raft.node.RaftDriver;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.LoggedMove;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Result;
import dev.keel.raft.core.Admission;
import dev.keel.raft.core.LogEntry;
import dev.keel.raft.core.RaftConfiguration;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftEntryPayload.Commands;
import dev.keel.raft.core.RaftEntryPayload.MoveIntent;
import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftNode;
import dev.keel.raft.core.RaftSnapshot;
import dev.keel.raft.core.RaftTime;
import dev.keel.raft.core.StoredLog;
import dev.keel.runtime.Deferred;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This broker's replica of one Raft group. Each message and tick is handled at once. The results,
 * which are outgoing messages and calls to the listener, are processed once, at the end of the
 * turn.
 */
final class RaftReplica<C, R> {
  private final RaftContext context;
  private final ReplicaSetView replicaSetView;
  private final Codec<C> codec;
  private final RoleListener<C, R> listener;
  private final Deferred endOfTurn;
  private final RaftDriver<R> driver;
  private final RaftNode node;
  private @Nullable LeaderHint announced;
  private @Nullable LeaderState<C, R> leaderState;

  RaftReplica(
      RaftContext context,
      RaftLogRecovery log,
      Codec<C> codec,
      StateMachine<C, R> machine,
      RoleListener<C, R> listener) {
    this.context = context;
    this.replicaSetView = log.replicaSetView();
    this.codec = codec;
    this.listener = listener;
    this.endOfTurn = new Deferred(context.loop(), this::onEndOfTurn);
    this.driver =
        new RaftDriver<>(
            context,
            log,
            new EntryApplier<>(codec, machine, context.minBytesBetweenSnapshots()),
            this::onApplied,
            endOfTurn);
    this.node = driver.node();
    ReplicaSet replicaSet = replicaSetView.replicaSet();
    // Clients are waiting for a split's child, so it does not wait for a replica that may be down.
    boolean isNewChild = replicaSet.seeded() && node.lastIndex() == SeededRaftLog.INDEX;
    if (!isNewChild && !replicaSet.hosts().getFirst().equals(replicaSetView.self())) {
      node.giveHeadStart();
    }
    node.tick(context.clock().now());
    driver.process();
  }

  @Nullable LeaderHint likelyLeader() {
    return driver.likelyLeader();
  }

  ReplicaSetView replicaSetView() {
    return replicaSetView;
  }

  /** The leader state, if this replica leads the current term. */
  Optional<LeaderState<C, R>> leaderState() {
    return Optional.ofNullable(leaderState).filter(LeaderState::isCurrent);
  }

  /**
   * What was meant for another incarnation of this disk, or comes from one that is over, is
   * ignored.
   */
  void receive(RaftMessage message) {
    if (message.to().equals(replicaSetView.self())
        && !replicaSetView.replicaSet().hasEnded(message.from())) {
      node.step(message);
      driver.process();
    }
  }

  void tick(RaftTime now) {
    if (node.tick(now)) {
      driver.process();
    }
  }

  void suspect(DiskId peer) {
    if (leaderState != null) {
      leaderState.suspect(peer);
    }
    ReplicaIncarnation leader = node.leader();
    if (leader != null && leader.disk().equals(peer)) {
      node.suspect(leader);
      driver.process();
    }
  }

  void reachable(DiskId peer) {
    node.configuration()
        .on(peer)
        .filter(member -> !member.equals(replicaSetView.self()))
        .ifPresent(
            member -> {
              node.reachable(member);
              driver.process();
            });
  }

  void stop() {
    driver.stop();
    resign();
    listener.leaderIs(null);
  }

  List<Bytes> saveLog() {
    return driver.saveLog();
  }

  void rewriteLog() {
    driver.rewriteLog();
  }

  /** Null, unless this replica has applied entries that its group has lost. */
  @Nullable StoredLog logToRestartFrom() {
    return node.isObsolete()
        ? new StoredLog(
            node.stored().state(), RaftSnapshot.empty(RaftConfiguration.UNKNOWN), List.of())
        : null;
  }

  Tenure latestTenure() {
    return node.latestTenure();
  }

  List<Admission> admissions() {
    return node.configuration().admissions();
  }

  List<DiskId> awaitedDisks() {
    return node.awaitedVoters().stream().map(ReplicaIncarnation::disk).toList();
  }

  Stream<Bytes> unappliedCommands() {
    return uncommitted(Commands.class).flatMap(commands -> commands.encoded().stream());
  }

  /** The latest move in the log, committed or not. */
  Optional<LoggedMove> latestMove() {
    return Stream.concat(
            Stream.ofNullable(driver.committedMove()),
            uncommitted(MoveIntent.class).map(MoveIntent::move))
        .reduce((earlier, later) -> later.supersedes(earlier) ? later : earlier)
        .map(
            move ->
                new LoggedMove(replicaSetView.group(), move, node.configuration().all().toList()));
  }

  LogEnd logEnd() {
    return new LogEnd(new Term(node.term()), new Term(node.lastTerm()), node.lastIndex());
  }

  /** Says whether this replica has now begun a non-urgent leadership transfer. */
  boolean reviewFollowers(boolean mayBegin) {
    if (leaderState == null || !leaderState.isCurrent() || !leaderState.tick(mayBegin)) {
      return false;
    }
    endOfTurn.request();
    return true;
  }

  private <P extends RaftEntryPayload> Stream<P> uncommitted(Class<P> kind) {
    return node.uncommittedEntries().stream()
        .map(LogEntry::payload)
        .filter(kind::isInstance)
        .map(kind::cast);
  }

  private void onApplied(LogEntry entry, List<Result<R>> results) {
    if (leaderState != null) {
      leaderState.onApplied(entry, results);
    }
  }

  private void onEndOfTurn() {
    if (driver.isStopped()) {
      return;
    }
    answerOrResign();
    announceLeader();
    if (leaderState == null && node.isEstablished()) {
      leaderState = new LeaderState<>(context, replicaSetView, driver, codec, endOfTurn);
      listener.lead(leaderState);
    }
    if (leaderState != null) {
      leaderState.advance();
    }
    if (!driver.isStopped()) {
      driver.send();
    }
  }

  private void answerOrResign() {
    LeaderState<C, R> current = leaderState;
    if (current != null) {
      current.answer();
      if (!current.isCurrent()) {
        resign();
      }
    }
  }

  private void resign() {
    LeaderState<C, R> current = leaderState;
    if (current != null) {
      leaderState = null;
      current.end();
      listener.resign();
    }
  }

  private void announceLeader() {
    LeaderHint leader = driver.leader();
    if (!Objects.equals(leader, announced)) {
      announced = leader;
      listener.leaderIs(leader);
    }
  }
}

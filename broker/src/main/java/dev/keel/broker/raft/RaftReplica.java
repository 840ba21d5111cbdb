package dev.keel.broker.raft;

import dev.keel.broker.raft.api.LogEnd;
import dev.keel.broker.raft.api.RoleListener;
import dev.keel.broker.raft.api.StateMachine;
import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.leader.LeaderState;
import dev.keel.broker.raft.log.RaftEntryPayload;
import dev.keel.broker.raft.log.RaftLogRecovery;
import dev.keel.broker.raft.log.UnflushedWrites;
import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.broker.raft.node.CommitWitnesses;
import dev.keel.broker.raft.node.DivergenceCheck;
import dev.keel.broker.raft.node.ElectionPriority;
import dev.keel.broker.raft.node.EmptyAppendFilter;
import dev.keel.broker.raft.node.EntryApplier;
import dev.keel.broker.raft.node.FlushBarrier;
import dev.keel.broker.raft.node.MicroRaftNode;
import dev.keel.broker.raft.node.SlowCandidacy;
import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.LoggedMove;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Deferred;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This broker's replica of one Raft group. MicroRaft handles each message and timer at once. The
 * results, which are outgoing messages and calls to the listener, are processed once, at the end of
 * the turn.
 */
final class RaftReplica<C, R> {
  private final RaftContext context;
  private final ReplicaSetView replicaSetView;
  private final Codec<C> codec;
  private final RoleListener<C, R> listener;
  private final Deferred endOfTurn;
  private final MicroRaftNode node;
  private final FlushBarrier flushBarrier;
  private final CommitWitnesses witnesses;
  private final ElectionPriority electionPriority;
  private final SlowCandidacy slowCandidacy;
  private final EmptyAppendFilter emptyAppendFilter;
  private final DivergenceCheck divergence;
  private @Nullable LeaderHint announced;
  private @Nullable LeaderState<C, R> leaderState;
  private boolean stopped;

  RaftReplica(
      RaftContext context,
      RaftLogRecovery recovery,
      Codec<C> codec,
      StateMachine<C, R> machine,
      RoleListener<C, R> listener) {
    UnflushedWrites unflushed = new UnflushedWrites(context.raftLogs(), context.clock());
    this.context = context;
    this.replicaSetView = recovery.replicaSetView();
    this.codec = codec;
    this.listener = listener;
    this.endOfTurn = new Deferred(context.loop(), this::onEndOfTurn);
    this.node =
        new MicroRaftNode(
            context,
            recovery,
            unflushed,
            new EntryApplier<>(codec, machine, context.minBytesBetweenSnapshots()),
            endOfTurn);
    this.flushBarrier = new FlushBarrier(context, replicaSetView, unflushed, node);
    this.witnesses = new CommitWitnesses(context, node, flushBarrier);
    this.electionPriority = new ElectionPriority(replicaSetView, context.clock(), node);
    this.slowCandidacy = new SlowCandidacy(context.clock(), unflushed, node);
    this.emptyAppendFilter = new EmptyAppendFilter(context.clock());
    node.start();
    this.divergence = new DivergenceCheck(node, recovery);
  }

  @Nullable LeaderHint likelyLeader() {
    return node.likelyLeader();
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
  boolean admits(DiskId sender, RaftEnvelope envelope) {
    return envelope.toSince() == replicaSetView.self().since()
        && !replicaSetView
            .replicaSet()
            .hasEnded(new ReplicaIncarnation(sender, envelope.fromSince()));
  }

  /** Null, unless the message shows that this replica has diverged from its leader. */
  @Nullable List<Bytes> logToRestartFrom(RaftRpc message) {
    return divergence.logToRestartFrom(message);
  }

  void skipTerms(int gap) {
    node.skipTerms(gap);
  }

  void receive(DiskId sender, RaftEnvelope envelope) {
    ReplicaIncarnation from = new ReplicaIncarnation(sender, envelope.fromSince());
    if (divergence.allows(envelope.message())
        && electionPriority.allowsInbound(from, envelope.message())) {
      if (leaderState != null) {
        leaderState.onMessage(from, envelope.message());
      }
      switch (envelope.message()) {
        case RaftRpc.SaveWatermarks request -> witnesses.onRequest(from, request);
        case RaftRpc.WatermarksSaved saved -> witnesses.onSaved(from, saved);
        default -> flushBarrier.deliver(from, envelope.message());
      }
    }
  }

  void suspect(DiskId peer) {
    if (leaderState != null) {
      leaderState.suspect(peer);
    }
    node.suspect(peer);
  }

  void reachable(DiskId peer) {
    node.configuration()
        .on(peer)
        .filter(member -> !member.equals(replicaSetView.self()))
        .ifPresent(
            member -> {
              electionPriority.reachable(member);
              node.reachable(member);
            });
  }

  void stop() {
    stopped = true;
    witnesses.stop();
    node.stop();
    resign();
    listener.leaderIs(null);
  }

  List<Bytes> saveLog() {
    return node.saveLog();
  }

  Stream<Bytes> unappliedCommands() {
    return node.unappliedOperations()
        .flatMap(
            operation ->
                operation instanceof RaftEntryPayload.Commands commands
                    ? commands.encoded().stream()
                    : Stream.empty());
  }

  /** Only an established leader proposes commands. A term's first entry alone proves nothing. */
  boolean hadLeaderAfter(Term term, Predicate<Bytes> excluded) {
    return logEnd().lastTerm().isAfter(term)
        && (node.lastAppliedTerm().isAfter(term)
            || node.unappliedOperations()
                .filter(RaftEntryPayload.Commands.class::isInstance)
                .map(RaftEntryPayload.Commands.class::cast)
                .takeWhile(commands -> commands.encoded().stream().noneMatch(excluded))
                .anyMatch(commands -> commands.term().isAfter(term)));
  }

  Optional<LoggedMove> latestMove() {
    return node.latestMove();
  }

  LogEnd logEnd() {
    return node.logEnd();
  }

  void rewriteLog() {
    node.rewriteLog();
  }

  /** Says whether this replica has now begun a non-urgent leadership transfer. */
  boolean tick(boolean mayBegin) {
    witnesses.tick();
    if (leaderState == null || !leaderState.isCurrent() || !leaderState.tick(mayBegin)) {
      return false;
    }
    endOfTurn.request();
    return true;
  }

  private void onEndOfTurn() {
    if (stopped) {
      return;
    }
    answerOrResign();
    announceLeader();
    if (leaderState == null && node.isEstablished()) {
      leaderState = new LeaderState<>(context, replicaSetView, node, codec, endOfTurn);
      listener.lead(leaderState);
    }
    if (leaderState != null) {
      leaderState.advance();
    }
    node.drainOutbox(this::send);
    witnesses.advance();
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
    LeaderHint leader = node.leader();
    if (!Objects.equals(leader, announced)) {
      announced = leader;
      if (leader != null) {
        electionPriority.leaderFound();
      }
      listener.leaderIs(leader);
    }
  }

  private void send(ReplicaIncarnation to, RaftRpc message) {
    if (divergence.allows(message)
        && electionPriority.allowsOutbound(message)
        && slowCandidacy.allowsOutbound(message)
        && emptyAppendFilter.allowsOutbound(to, message)) {
      flushBarrier.send(to, message);
    }
  }
}

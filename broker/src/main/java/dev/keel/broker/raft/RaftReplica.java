package dev.keel.broker.raft;

import dev.keel.broker.raft.api.RoleListener;
import dev.keel.broker.raft.api.StateMachine;
import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.leader.LeaderState;
import dev.keel.broker.raft.log.RaftLogRecovery;
import dev.keel.broker.raft.log.UnflushedWrites;
import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.broker.raft.node.ElectionPriority;
import dev.keel.broker.raft.node.EmptyAppendFilter;
import dev.keel.broker.raft.node.EntryApplier;
import dev.keel.broker.raft.node.FlushBarrier;
import dev.keel.broker.raft.node.MicroRaftNode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Deferred;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * This disk's part in one group. MicroRaft works as soon as a message or a timer asks it to. What
 * follows from that work, for the network and for the listener, is settled once, when the turn
 * ends.
 */
final class RaftReplica<C, R> {
  private final RaftContext host;
  private final ReplicaSetView replicaSetView;
  private final Codec<C> codec;
  private final RoleListener<C, R> listener;
  private final Deferred settling;
  private final MicroRaftNode node;
  private final FlushBarrier flushBarrier;
  private final ElectionPriority electionPriority;
  private final EmptyAppendFilter emptyAppendFilter;
  private @Nullable LeaderHint announced;
  private @Nullable LeaderState<C, R> leaderState;
  private boolean stopped;

  RaftReplica(
      RaftContext host,
      RaftLogRecovery recovery,
      Codec<C> codec,
      StateMachine<C, R> machine,
      RoleListener<C, R> listener) {
    UnflushedWrites unflushed = new UnflushedWrites(host.raftLogs(), host.clock());
    this.host = host;
    this.replicaSetView = recovery.replicaSetView();
    this.codec = codec;
    this.listener = listener;
    this.settling = new Deferred(host.loop(), this::settle);
    this.node =
        new MicroRaftNode(host, recovery, unflushed, new EntryApplier<>(codec, machine), settling);
    this.flushBarrier = new FlushBarrier(host, replicaSetView, unflushed, node);
    this.electionPriority = new ElectionPriority(replicaSetView, host.clock(), node);
    this.emptyAppendFilter = new EmptyAppendFilter(host.clock());
    node.start();
  }

  @Nullable LeaderHint likelyLeader() {
    return node.likelyLeader();
  }

  ReplicaSetView replicaSetView() {
    return replicaSetView;
  }

  /** Its term of office, if it is in one. */
  Optional<LeaderState<C, R>> leaderState() {
    return Optional.ofNullable(leaderState).filter(LeaderState::stands);
  }

  /** What was meant for another tenure of this disk, or comes from one that is over, is ignored. */
  void receive(DiskId sender, RaftEnvelope envelope) {
    ReplicaIncarnation from = new ReplicaIncarnation(sender, envelope.fromSince());
    if (envelope.toSince() == replicaSetView.self().since()
        && !replicaSetView.replicaSet().hasEnded(from)
        && electionPriority.letsIn(from, envelope.message())) {
      if (leaderState != null) {
        leaderState.heard(from, envelope.message());
      }
      flushBarrier.deliver(from, envelope.message());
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
    node.stop();
    resign();
    listener.leaderIs(null);
  }

  void rewriteLedger() {
    node.rewriteLedger();
  }

  /** Says whether this replica has now begun an unhurried handover. */
  boolean review(boolean mayBegin) {
    if (leaderState == null || !leaderState.stands() || !leaderState.review(mayBegin)) {
      return false;
    }
    settling.request();
    return true;
  }

  private void settle() {
    if (stopped) {
      return;
    }
    answerOrResign();
    announceLeader();
    if (leaderState == null && node.isEstablished()) {
      leaderState = new LeaderState<>(host, replicaSetView, node, codec, settling);
      listener.lead(leaderState);
    }
    if (leaderState != null) {
      leaderState.advance();
    }
    node.emptyOutbox(this::send);
  }

  private void answerOrResign() {
    LeaderState<C, R> current = leaderState;
    if (current != null) {
      current.answer();
      if (!current.stands()) {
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
    if (electionPriority.letsOut(message) && emptyAppendFilter.letsOut(to, message)) {
      flushBarrier.send(to, message);
    }
  }
}

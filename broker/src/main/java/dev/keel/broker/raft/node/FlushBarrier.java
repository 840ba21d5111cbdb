package dev.keel.broker.raft.node;

import dev.keel.broker.limits.RaftTimings;
import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.context.ReplicaSetView;
import dev.keel.broker.raft.log.UnflushedWrites;
import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.broker.raft.message.RaftRpc.AppendAccepted;
import dev.keel.broker.raft.message.RaftRpc.AppendEntries;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Holds back Raft messages until the writes that they depend on are flushed, since the store does
 * not wait for fsync. It holds them in two places.
 *
 * <ol>
 *   <li>Nothing leaves until the group's writes are flushed, except a leader's appends. They
 *       promise nothing, and let the followers flush while the leader does.
 *   <li>A follower's acknowledgement reaches the leader only once the leader's own copy of those
 *       entries is flushed, since MicroRaft counts that copy toward the majority.
 * </ol>
 *
 * <p>A held acknowledgement also says "I know of no later term", which depends on no write. That
 * part is sent ahead as a term-only ack, so neither a ReadIndex round nor the leader's quorum check
 * waits for a disk.
 */
public final class FlushBarrier {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long LONGEST_LAG_MILLIS = 8_000;

  private final RaftContext context;
  private final ReplicaSetView replicaSetView;
  private final UnflushedWrites unflushed;
  private final MicroRaftNode node;
  private final Set<ReplicaIncarnation> followersAhead = new HashSet<>();
  private long lastRoundAnswered;
  private long stepDownAtMillis = NEVER;

  public FlushBarrier(
      RaftContext context,
      ReplicaSetView replicaSetView,
      UnflushedWrites unflushed,
      MicroRaftNode node) {
    this.context = context;
    this.replicaSetView = replicaSetView;
    this.unflushed = unflushed;
    this.node = node;
  }

  public void send(ReplicaIncarnation to, RaftRpc message) {
    if (message instanceof AppendEntries || unflushed.isEmpty()) {
      transmit(to, message);
    } else if (message instanceof AppendAccepted ack) {
      holdAck(to, ack);
    } else {
      holdUntilFlushed(to, message);
    }
    if (message instanceof AppendAccepted ack) {
      lastRoundAnswered = ack.round();
    }
  }

  private void holdAck(ReplicaIncarnation leader, AppendAccepted ack) {
    if (ack.round() != lastRoundAnswered || unflushed.ageMillis() > 0) {
      transmit(leader, termOnlyAck(ack));
    }
    // The leader waits for no answer to a heartbeat, and a term-only ack says all that one would.
    if (ack.flow() != 0) {
      holdUntilFlushed(leader, ack);
    }
  }

  private void holdUntilFlushed(ReplicaIncarnation to, RaftRpc message) {
    unflushed.hold(Long.MAX_VALUE, () -> transmit(to, message));
  }

  void transmit(ReplicaIncarnation to, RaftRpc message) {
    RaftEnvelope envelope = new RaftEnvelope(replicaSetView.self().since(), to.since(), message);
    context
        .transport()
        .send(to.disk(), replicaSetView.group(), RaftEnvelope.CODEC.encode(envelope));
  }

  public void deliver(ReplicaIncarnation from, RaftRpc message) {
    if (message instanceof AppendAccepted ack
        && ack.lastIndex() > 0
        && unflushed.hold(ack.lastIndex(), () -> release(from, ack))) {
      followersAhead.add(from);
      stepDownAtMillis = Math.min(stepDownAtMillis, context.clock().millis() + allowedLag(ack));
      node.handle(from, termOnlyAck(ack));
    } else {
      node.handle(from, message);
    }
    // Term-only acks would keep a leader that can commit nothing, though its followers could.
    if (ownDiskLags() && node.leads(node.term())) {
      node.stepDown();
    }
  }

  private boolean ownDiskLags() {
    return unflushed.ageMillis() >= RaftTimings.LEADER_TIMEOUT_MILLIS
        && context.clock().millis() >= stepDownAtMillis;
  }

  /** An election gains nothing if the next leader would need this disk, or one nearly as slow. */
  private long allowedLag(AppendAccepted ack) {
    List<ReplicaIncarnation> others = node.otherVoters();
    if (2 * others.stream().filter(followersAhead::contains).count() <= others.size() + 1) {
      return LONGEST_LAG_MILLIS;
    }
    long followerTook = unflushed.ageMillis(ack.lastIndex());
    return Math.clamp(3 * followerTook, RaftTimings.LEADER_TIMEOUT_MILLIS, LONGEST_LAG_MILLIS);
  }

  private void release(ReplicaIncarnation from, AppendAccepted ack) {
    followersAhead.clear();
    stepDownAtMillis = NEVER;
    node.handle(from, ack);
  }

  private static AppendAccepted termOnlyAck(AppendAccepted ack) {
    return new AppendAccepted(ack.term(), ack.round(), 0, 0);
  }
}

package dev.keel.broker.raft.node;

import dev.keel.broker.raft.context.RaftContext;
import dev.keel.broker.raft.message.RaftRpc;
import dev.keel.broker.raft.message.RaftRpc.SaveWatermarks;
import dev.keel.broker.raft.message.RaftRpc.WatermarksSaved;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.result.Result;
import io.microraft.impl.state.FollowerState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Commits an entry only when a rollback that takes it from one replica could be proved. One
 * restored disk cannot take an entry that every voter has. Otherwise a follower counts only once it
 * and the leader have flushed each other's watermarks, as for a segment's records.
 *
 * <p>A watermark travels ahead of each message, and {@link FlushBarrier} lets a follower's match
 * index rise only when both copies are flushed. So a save that begins after that covers both.
 */
public final class CommitWitnesses {
  /**
   * Waiting for the last voter is mostly quicker than a flush of the watermarks. This ends at the
   * clock's second tick, since the first may come at once.
   */
  private static final long WAIT_FOR_ALL_MILLIS = 30;

  /** The indexes up to which the leader and one follower have saved each other's watermarks. */
  private static final class Progress {
    long asked;
    long savedByLeader;
    long savedByFollower;

    long witnessed() {
      return Math.min(savedByLeader, savedByFollower);
    }
  }

  private final RaftContext context;
  private final MicroRaftNode node;
  private final BiConsumer<ReplicaIncarnation, RaftRpc> transmit;
  private final Map<ReplicaIncarnation, Progress> followers = new HashMap<>();
  private final Map<ReplicaIncarnation, Runnable> awaitingSave = new LinkedHashMap<>();
  private Term term = Term.NONE;
  private long overdue;
  private boolean waiting;
  private boolean saving;
  private boolean stopped;

  public CommitWitnesses(RaftContext context, MicroRaftNode node, FlushBarrier flushBarrier) {
    this.context = context;
    this.node = node;
    this.transmit = flushBarrier::transmit;
    node.limitCommits(follower -> Math.max(indexOnAllVoters(), progressOf(follower).witnessed()));
  }

  /** Has the holders of the entries that a late voter lacks exchange their watermarks. */
  public void advance() {
    if (!leads() || node.isAllCommitted()) {
      return;
    }
    long onAll = indexOnAllVoters();
    boolean isOneLate =
        onAll < Math.max(overdue, node.commitIndex())
            || node.otherVoters().stream().anyMatch(this::isSilent);
    for (ReplicaIncarnation voter : node.otherVoters()) {
      long index = matchIndexOf(voter);
      if (index > Math.max(onAll, node.commitIndex())) {
        if (isOneLate) {
          exchange(voter, index);
        } else {
          waitForAll(index);
        }
      }
    }
  }

  /** Asks again, since a message may have been lost. */
  public void tick() {
    followers.values().forEach(progress -> progress.asked = progress.witnessed());
    advance();
  }

  public void onRequest(ReplicaIncarnation leader, SaveWatermarks request) {
    afterSave(
        leader,
        () -> transmit.accept(leader, new WatermarksSaved(request.term(), request.index())));
  }

  public void onSaved(ReplicaIncarnation follower, WatermarksSaved saved) {
    if (leads() && saved.term() == node.term().value()) {
      Progress progress = progressOf(follower);
      progress.savedByFollower = Math.max(progress.savedByFollower, saved.index());
      node.tryToCommit();
    }
  }

  public void stop() {
    stopped = true;
  }

  private void waitForAll(long index) {
    if (!waiting) {
      waiting = true;
      Term waitingIn = node.term();
      Runnable giveUp =
          () -> {
            waiting = false;
            overdue = node.leads(waitingIn) ? index : 0;
            advance();
          };
      context.clock().schedule(this, WAIT_FOR_ALL_MILLIS, giveUp);
    }
  }

  private void exchange(ReplicaIncarnation follower, long index) {
    Progress progress = progressOf(follower);
    if (index > progress.asked) {
      progress.asked = index;
      transmit.accept(follower, new SaveWatermarks(node.term().value(), index));
      afterSave(
          follower,
          () -> {
            progress.savedByLeader = Math.max(progress.savedByLeader, index);
            node.tryToCommit();
          });
    }
  }

  /** A later request about a peer covers the earlier, so a stuck disk makes no queue. */
  private void afterSave(ReplicaIncarnation peer, Runnable next) {
    awaitingSave.put(peer, next);
    save();
  }

  private void save() {
    if (saving || awaitingSave.isEmpty()) {
      return;
    }
    saving = true;
    List<Runnable> served = List.copyOf(awaitingSave.values());
    awaitingSave.clear();
    context
        .watermarks()
        .flush(
            result -> {
              saving = false;
              if (!stopped && result instanceof Result.Ok) {
                served.forEach(Runnable::run);
              }
              save();
            });
  }

  private Progress progressOf(ReplicaIncarnation follower) {
    if (!term.equals(node.term())) {
      term = node.term();
      followers.clear();
      overdue = 0;
    }
    return followers.computeIfAbsent(follower, absent -> new Progress());
  }

  private long indexOnAllVoters() {
    long lowest = Long.MAX_VALUE;
    for (ReplicaIncarnation voter : node.otherVoters()) {
      lowest = Math.min(lowest, matchIndexOf(voter));
    }
    return lowest;
  }

  private long matchIndexOf(ReplicaIncarnation voter) {
    FollowerState state = node.follower(voter);
    return state == null ? 0 : state.matchIndex();
  }

  private boolean isSilent(ReplicaIncarnation voter) {
    FollowerState state = node.follower(voter);
    return state == null
        || context.clock().timeoutClock().millis() - state.responseTimestamp()
            >= FollowerProgressTracker.TICK_MILLIS;
  }

  private boolean leads() {
    return !stopped && node.leads(node.term());
  }
}

package dev.keel.broker.raft.node;

import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.raft.core.FollowerStatus;
import dev.keel.raft.core.RaftNode;

/** Tracks how far a leader's followers have replicated, and how recently they answered. */
public final class FollowerProgressTracker {
  public static final long TICK_MILLIS = 250;

  private static final int TICKS_PER_WINDOW = 8;

  private final RaftNode node;
  private long committedAtTick;
  private long committedAtWindow;
  private long committedAtPreviousWindow;
  private long ticks;

  public FollowerProgressTracker(RaftNode node) {
    this.node = node;

    this.committedAtTick = node.commitIndex();
  }

  public void tick() {
    committedAtTick = node.commitIndex();
    if (++ticks % TICKS_PER_WINDOW == 0) {
      committedAtPreviousWindow = committedAtWindow;
      committedAtWindow = committedAtTick;
    }
  }

  /** Whether a follower has answered recently, and has what was committed by the last tick. */
  public boolean isCaughtUp(ReplicaIncarnation follower) {
    return hasReplicated(follower, committedAtTick) && wasHeardWithin(follower, TICK_MILLIS);
  }

  /**
   * Whether a follower that joined at {@code index} lags by no more than the last two windows of
   * commits.
   */
  public boolean hasBoundedLag(ReplicaIncarnation follower, long index) {
    return committedAtPreviousWindow >= index
        && hasReplicated(follower, committedAtPreviousWindow)
        && wasHeardWithin(follower, TICK_MILLIS);
  }

  /** Whether a follower has accepted a request of this term, and has answered in the last tick. */
  public boolean hasJustAnswered(ReplicaIncarnation follower) {
    return hasReplicated(follower, 1) && wasHeardWithin(follower, TICK_MILLIS);
  }

  public boolean hasReplicated(ReplicaIncarnation follower, long index) {
    FollowerStatus state = node.follower(follower);
    return state != null && state.matchIndex() >= index;
  }

  public boolean wasHeardWithin(ReplicaIncarnation follower, long millis) {
    FollowerStatus state = node.follower(follower);
    return state != null && state.silentMillis() < millis;
  }

  public boolean hasAnsweredAfter(ReplicaIncarnation follower, long round) {
    FollowerStatus state = node.follower(follower);
    return state != null && state.round() > round;
  }

  public boolean isAdmitted(ReplicaIncarnation follower) {
    FollowerStatus state = node.follower(follower);
    return state != null && state.admitted();
  }
}

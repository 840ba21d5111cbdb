package dev.keel.broker.raft.node;

import dev.keel.broker.raft.context.PauseExcludingClock;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import io.microraft.impl.state.FollowerState;
import java.util.HashMap;
import java.util.Map;

/** Tracks how far a leader's followers have replicated, and how recently they answered. */
public final class FollowerProgressTracker {
  public static final long TICK_MILLIS = 250;

  private static final int TICKS_PER_WINDOW = 8;

  private final MicroRaftNode node;
  private final PauseExcludingClock clock;
  private final Map<ReplicaIncarnation, Long> lastRounds = new HashMap<>();
  private long committedAtTick;
  private long committedAtWindow;
  private long committedAtPreviousWindow;
  private long ticks;

  public FollowerProgressTracker(MicroRaftNode node, PauseExcludingClock clock) {
    this.node = node;
    this.clock = clock;
    this.committedAtTick = node.commitIndex();
  }

  public void onAck(ReplicaIncarnation follower, long round) {
    lastRounds.merge(follower, round, Math::max);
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
    FollowerState state = node.follower(follower);
    return state != null && state.matchIndex() >= index;
  }

  public boolean wasHeardWithin(ReplicaIncarnation follower, long millis) {
    FollowerState state = node.follower(follower);
    return state != null && clock.timeoutClock().millis() - state.responseTimestamp() < millis;
  }

  public boolean hasAnsweredAfter(ReplicaIncarnation follower, long round) {
    return lastRounds.getOrDefault(follower, 0L) > round;
  }
}

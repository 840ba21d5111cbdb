package dev.keel.runtime.liveness;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** When a connection that is down dials again: after four times as long each time, with jitter. */
public final class DialBackoff {
  /** A busy peer is slow to accept, and a second dial would only cost it a second handshake. */
  private static final Duration DIAL_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration LONGEST_GAP = Duration.ofSeconds(4);

  /** For a peer that is being called, or that a broker watches on behalf of others. */
  private static final Duration LONGEST_GAP_IF_URGENT = Duration.ofMillis(400);

  private final ConnectionTimeouts timeouts;
  private int failures;

  // In ticks.
  private long dialledAt;
  private long dueAt;

  public DialBackoff(ConnectionTimeouts timeouts) {
    this.timeouts = timeouts;
  }

  public void dialled(long now) {
    dialledAt = now;
  }

  public boolean hasTimedOut(long now, int doublings) {
    return now - dialledAt >= (timeouts.ticksIn(DIAL_TIMEOUT) << Math.min(doublings, 1));
  }

  /** The time that a failed dial took counts towards the gap before the next. */
  public void failed(RandomGenerator random) {
    long ceiling = Math.min(1L << (2 * Math.min(failures++, 8)), timeouts.ticksIn(LONGEST_GAP));
    dueAt = dialledAt + random.nextLong(ceiling / 2, ceiling + 1);
  }

  public void hurry() {
    dueAt = Math.min(dueAt, dialledAt + timeouts.ticksIn(LONGEST_GAP_IF_URGENT));
  }

  /** The peer has answered, or a watcher has heard from it. */
  public void reset() {
    failures = 0;
    dueAt = 0;
  }

  public boolean isDue(long now) {
    return now >= dueAt;
  }
}

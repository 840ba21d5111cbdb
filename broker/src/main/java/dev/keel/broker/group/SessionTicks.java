package dev.keel.broker.group;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.group.Member;
import java.time.Duration;

/**
 * The durations that make up a session timeout, in a coordinator's ticks. A dead member's keys must
 * be reassigned within 2 s of its timeout, even across a failover. The election takes under 1 s of
 * that. The rest is for either the missed heartbeats that were not yet replicated, or the
 * successor's grace period.
 */
final class SessionTicks {
  static final Duration TICK = Duration.ofMillis(125);

  static final long TIMEOUT = of(Member.SESSION_TIMEOUT);

  static final long RELEASE_TIMEOUT = of(Member.RELEASE_TIMEOUT);

  /**
   * The most time without a keepalive that a failover may forget. A waiting fetch sends keepalives
   * more often than this.
   */
  static final long MAX_UNREPLICATED = of(Duration.ofSeconds(1));

  /** The time after which a member of the client library has missed a heartbeat. */
  static final long MISSED_HEARTBEAT = of(Member.HEARTBEAT_PERIOD.plusMillis(500));

  /**
   * Those heartbeats are not replicated, so a successor takes such a member's last to be this old.
   * That is less than their period, so the member may still stall for as long as under one leader.
   */
  static final long ASSUMED_HEARTBEAT_AGE = MISSED_HEARTBEAT - MAX_UNREPLICATED;

  /** A leader that follows a failure expires nobody for this long, while members find it. */
  static final long GRACE_AFTER_FAILURE = of(Duration.ofMillis(875));

  /** The grace period after a leadership transfer, at which members are redirected. */
  static final long GRACE_AFTER_HANDOVER = of(Duration.ofMillis(250));

  static {
    check(MISSED_HEARTBEAT < TIMEOUT, "one missed heartbeat expires no member");
    check(
        ASSUMED_HEARTBEAT_AGE >= 0 && ASSUMED_HEARTBEAT_AGE < of(Member.HEARTBEAT_PERIOD),
        "a new leader assumes that a member's last heartbeat is less than a period old");
    check(
        Math.max(MAX_UNREPLICATED, GRACE_AFTER_FAILURE) <= of(Duration.ofSeconds(1)),
        "a failover adds at most a second, beyond the election, to a session timeout");
  }

  private SessionTicks() {}

  private static long of(Duration duration) {
    return duration.dividedBy(TICK);
  }
}

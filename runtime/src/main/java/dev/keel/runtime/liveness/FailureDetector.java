package dev.keel.runtime.liveness;

import java.time.Duration;

/**
 * Decides when one connection's silence means that its peer has failed.
 *
 * <p>Silence counts only while the peer owes a frame, or is watched. It leads to a ping, and then
 * to giving up. One of the peer's watchers, a broker that pings it all the time, may report on it.
 * A good report stands in for frequent pings. A bad one shortens the wait for the next ping's echo,
 * but never gives the peer up by itself.
 *
 * <p>A peer that answers soon after it was given up was only busy, and the reconnections made it
 * busier. So each such mistake doubles the timeouts, until the peer has been prompt for a while.
 */
public final class FailureDetector {
  /** What the connection's users need to know of the peer just now. */
  public enum Interest {
    /** Nothing. */
    NONE,
    /** That the connection still works, within seconds. */
    KEEP_ALIVE,
    /** Its failure, as soon as this process or a watcher can tell. */
    WATCHED,
    /** Its failure, from this connection's own pings. */
    WAITING
  }

  public enum Action {
    NONE,
    PING,
    GIVE_UP
  }

  private enum Report {
    NONE,
    RESPONSIVE,
    UNRESPONSIVE
  }

  /** Longer than the period of a member's heartbeats, whose answers then serve as echoes. */
  private static final Duration KEEP_ALIVE_PERIOD = Duration.ofSeconds(4);

  /** A server closes a connection that sends nothing for a minute, however much it receives. */
  private static final Duration LONGEST_SEND_GAP = Duration.ofSeconds(20);

  private static final int MOST_DOUBLINGS = 2;
  private static final Duration MISTAKEN_IF_BACK_WITHIN = Duration.ofSeconds(3);

  /** Longer than the longest timeout, so that one slow answer carries a doubling on to the next. */
  private static final Duration PROMPT_TO_UNDO_DOUBLINGS = Duration.ofSeconds(4);

  private static final long NEVER = Long.MAX_VALUE;

  private final ConnectionTimeouts timeouts;
  private Report report = Report.NONE;
  private int doublings;
  private int silence;

  /** Whether anything was sent since the peer was last heard. */
  private boolean owed;

  // In ticks.
  private long now;
  private long heardAt;
  private long sentAt;
  private long pingedAt = NEVER;
  private long reportedAt;
  private long mistakenUntil;
  private long doubledUntil;

  public FailureDetector(ConnectionTimeouts timeouts) {
    this.timeouts = timeouts;
  }

  public Action tick(Interest interest) {
    now++;
    if (now >= doubledUntil) {
      doublings = 0;
    }
    if (owed
        || interest == Interest.WAITING
        || (interest == Interest.WATCHED && report != Report.RESPONSIVE)) {
      silence++;
    }
    if (silence >= timeouts.giveUp() << doublings || isSuspectedForTooLong()) {
      return Action.GIVE_UP;
    }
    return pingedAt == NEVER && isPingDue(interest) ? Action.PING : Action.NONE;
  }

  /** Takes a watcher's report. */
  public Action reported(boolean responsive) {
    report = responsive ? Report.RESPONSIVE : Report.UNRESPONSIVE;
    reportedAt = now;
    return !responsive && pingedAt == NEVER ? Action.PING : Action.NONE;
  }

  public void watcherLost() {
    report = Report.NONE;
  }

  public void sent() {
    owed = true;
    sentAt = now;
  }

  /** A ping has been sent, or the greeting that opens a connection. */
  public void pinged() {
    sent();
    pingedAt = now;
  }

  /** Bytes have come from the peer, which outweighs a bad report. */
  public void heard() {
    if (silence > timeouts.ping() + 1) {
      doubledUntil = now + timeouts.ticksIn(PROMPT_TO_UNDO_DOUBLINGS);
    }
    if (report == Report.UNRESPONSIVE) {
      report = Report.NONE;
    }
    heardAt = now;
    silence = 0;
    owed = false;
    pingedAt = NEVER;
  }

  /** The connection was up, and has been closed for its silence. */
  public void gaveUp() {
    mistakenUntil = now + timeouts.ticksIn(MISTAKEN_IF_BACK_WITHIN);
  }

  public void connected() {
    if (now < mistakenUntil) {
      doublings = Math.min(doublings + 1, MOST_DOUBLINGS);
      doubledUntil = now + timeouts.ticksIn(PROMPT_TO_UNDO_DOUBLINGS);
    }
    mistakenUntil = 0;
  }

  /** Whether the silence is long enough to ping. */
  public boolean isSlow() {
    return silence >= timeouts.ping();
  }

  /** Whether the silence is long enough for a watcher to report. */
  public boolean isLate() {
    return silence >= timeouts.late() << doublings;
  }

  private boolean isSuspectedForTooLong() {
    return report == Report.UNRESPONSIVE
        && doublings == 0
        && pingedAt != NEVER
        && now - Math.max(pingedAt, reportedAt) >= timeouts.giveUpSuspected();
  }

  private boolean isPingDue(Interest interest) {
    return isSlow()
        || (interest != Interest.NONE
            && (now - heardAt >= timeouts.ticksIn(KEEP_ALIVE_PERIOD)
                || now - sentAt >= timeouts.ticksIn(LONGEST_SEND_GAP)));
  }
}

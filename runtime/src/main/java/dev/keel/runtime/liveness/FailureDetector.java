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
 * <p>Giving up a peer that is only slow makes it slower, since its clients reconnect and its
 * segments are sealed. So the timeouts double when an answer comes late, or soon after the peer was
 * given up, until the peer has been prompt for a while. When many peers are slow, the timeouts of
 * the whole pool double.
 *
 * <p>A dial that began during a partition is answered late too, though the healed network is fast.
 * So a late welcome is checked with a ping, and forgiven if the echo is prompt.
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

  public static final int MOST_DOUBLINGS = 3;

  private static final Duration MISTAKEN_IF_BACK_WITHIN = Duration.ofSeconds(3);

  /**
   * So a peer that fails after a late answer is given up within this time, unless its pool is slow.
   */
  private static final Duration PROMPT_TO_UNDO_DOUBLINGS = Duration.ofSeconds(4);

  private static final long NEVER = Long.MAX_VALUE;

  private final ConnectionTimeouts timeouts;
  private Report report = Report.NONE;
  private int ownDoublings;
  private int poolDoublings;
  private int silence;

  /** What is left of {@link #ownDoublings} if the last dial's delay is forgiven. */
  private int doublingsButForDial;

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
  private long forgivableUntil;

  public FailureDetector(ConnectionTimeouts timeouts) {
    this.timeouts = timeouts;
  }

  /** {@code poolDoublings} is how often the slowness of other peers doubles the timeouts. */
  public Action tick(Interest interest, int poolDoublings) {
    now++;
    this.poolDoublings = poolDoublings;
    if (now >= doubledUntil) {
      ownDoublings = 0;
    }
    if (owed
        || interest == Interest.WAITING
        || (interest == Interest.WATCHED && report != Report.RESPONSIVE)) {
      silence++;
    }
    if (silence >= timeouts.giveUp() << doublings() || isSuspectedForTooLong()) {
      return Action.GIVE_UP;
    }
    return pingedAt == NEVER && isPingDue(interest) ? Action.PING : Action.NONE;
  }

  /** Takes a watcher's report. */
  public Action reported(boolean responsive) {
    report = responsive ? Report.RESPONSIVE : Report.UNRESPONSIVE;
    reportedAt = now;
    return !responsive && pingedAt == NEVER && doublings() == 0 ? Action.PING : Action.NONE;
  }

  public void watcherLost() {
    report = Report.NONE;
  }

  public void sent() {
    owed = true;
    sentAt = now;
  }

  /** A new socket has been dialled. The silence of earlier ones says nothing of its delay. */
  public void redialled() {
    silence = 0;
    doublingsButForDial = ownDoublings;
    pinged();
  }

  /** A ping has been sent, or the greeting that opens a connection. */
  public void pinged() {
    sent();
    pingedAt = now;
  }

  /** Bytes have come from the peer, which outweighs a bad report. */
  public void heard() {
    if (silence > timeouts.ping() + 1) {
      int needed = 1;
      while ((timeouts.giveUp() << needed) < 2 * silence) {
        needed++;
      }
      doubleTo(needed);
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

  /** Whether it gave up a peer that had been prompt, so lately that a welcome would undo that. */
  public boolean hasJustGivenUp() {
    return now < mistakenUntil && doublings() == 0;
  }

  public Action connected() {
    if (now < mistakenUntil) {
      doubleTo(ownDoublings + 1);
      doublingsButForDial++;
    }
    mistakenUntil = 0;
    boolean wasLate = ownDoublings > doublingsButForDial;
    forgivableUntil = wasLate ? now + timeouts.ping() : 0;
    return wasLate ? Action.PING : Action.NONE;
  }

  /** A ping's echo has come. Other frames may have been sent before the ping arrived. */
  public void echoed() {
    if (now < forgivableUntil) {
      ownDoublings = Math.min(ownDoublings, doublingsButForDial);
    }
    forgivableUntil = 0;
  }

  /** How often this peer's own late answers have doubled the timeouts. */
  public int ownDoublings() {
    return ownDoublings;
  }

  public int doublings() {
    return Math.max(ownDoublings, poolDoublings);
  }

  /** Whether the peer has been heard so lately that it would count as slow if it had been. */
  public boolean wasHeardLately() {
    return heardAt > 0 && now - heardAt < timeouts.ticksIn(PROMPT_TO_UNDO_DOUBLINGS);
  }

  /** Whether nothing has been heard since the last ping. */
  public boolean awaitsEcho() {
    return pingedAt != NEVER;
  }

  /** Whether the silence is long enough to ping. */
  public boolean isSlow() {
    return silence >= timeouts.ping();
  }

  /** Whether the silence is long enough for a watcher to report. */
  public boolean isLate() {
    return silence >= timeouts.late() << doublings();
  }

  private void doubleTo(int needed) {
    ownDoublings = Math.clamp(needed, ownDoublings, MOST_DOUBLINGS);
    doubledUntil = now + timeouts.ticksIn(PROMPT_TO_UNDO_DOUBLINGS);
  }

  private boolean isSuspectedForTooLong() {
    return report == Report.UNRESPONSIVE
        && doublings() == 0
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

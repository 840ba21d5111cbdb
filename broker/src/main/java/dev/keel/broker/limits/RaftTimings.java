package dev.keel.broker.limits;

import static dev.keel.protocol.Invariant.check;

import java.time.Duration;

/** Raft's heartbeat period and election timeout, and the times that must fit within those. */
public final class RaftTimings {
  public static final long HEARTBEAT_MILLIS = 100;

  /** A follower starts an election after this long without a message from its leader. */
  public static final long LEADER_TIMEOUT_MILLIS = 500;

  /** For this long after a commit reached a majority, the next one skips its ReadIndex round. */
  public static final long RECENT_QUORUM_NANOS = Duration.ofMillis(250).toNanos();

  static {
    check(2 * HEARTBEAT_MILLIS < LEADER_TIMEOUT_MILLIS, "one lost heartbeat starts no election");
    check(
        RECENT_QUORUM_NANOS < Duration.ofMillis(LEADER_TIMEOUT_MILLIS).toNanos(),
        "a quorum stops being recent before followers could start an election");
  }

  private RaftTimings() {}
}

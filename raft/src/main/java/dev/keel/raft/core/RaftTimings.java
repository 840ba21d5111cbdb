package dev.keel.raft.core;

import static dev.keel.protocol.Invariant.check;

/** Raft's heartbeat period, and how long a silence ends a leadership. */
public final class RaftTimings {
  public static final long HEARTBEAT_MILLIS = 100;

  /** A follower starts an election after this long without a message from its leader. */
  public static final long LEADER_TIMEOUT_MILLIS = 500;

  static {
    check(2 * HEARTBEAT_MILLIS < LEADER_TIMEOUT_MILLIS, "one lost heartbeat starts no election");
  }

  private RaftTimings() {}
}

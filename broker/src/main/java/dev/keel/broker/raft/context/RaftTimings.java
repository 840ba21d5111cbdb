package dev.keel.broker.raft.context;

/** Raft's heartbeat period and election timeout. */
public final class RaftTimings {
  public static final long HEARTBEAT_MILLIS = 100;
  public static final long LEADER_TIMEOUT_MILLIS = 500;

  private RaftTimings() {}
}

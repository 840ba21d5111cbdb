package dev.keel.raft.core;

/**
 * The time of a tick, on two clocks that never go back.
 *
 * @param millis paces heartbeats and elections
 * @param silenceMillis measures a peer's silence. The host may run it slower while many peers are
 *     late
 */
public record RaftTime(long millis, long silenceMillis) {}

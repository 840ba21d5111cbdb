package dev.keel.raft.core;

/**
 * What a leader knows of another member.
 *
 * @param matchIndex how much of the leader's log the member has flushed
 * @param round the latest ReadIndex round that it has answered
 * @param silentMillis since its last answer, or else since the leader first turned to it
 * @param admitted whether its answers count toward a majority
 */
public record FollowerStatus(long matchIndex, long round, long silentMillis, boolean admitted) {}

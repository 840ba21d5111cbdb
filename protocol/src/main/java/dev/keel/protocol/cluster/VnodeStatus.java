package dev.keel.protocol.cluster;

/**
 * What a vnode's leader says of it.
 *
 * @param underReplicated how many of its segments lack a whole copy on a broker that is up
 */
public record VnodeStatus(LeaderHint leader, int topics, int groups, int underReplicated) {}

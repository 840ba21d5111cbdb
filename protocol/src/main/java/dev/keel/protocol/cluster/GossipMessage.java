package dev.keel.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The gossip that is piggybacked on every probe between brokers, and on its reply.
 *
 * @param cluster the sender's, or null if it has none yet
 * @param epoch of the sender's map, or zero
 */
public record GossipMessage(
    @Nullable ClusterId cluster,
    long epoch,
    MemberState sender,
    List<MemberState> memberStates,
    List<LeaderHint> leaders) {}

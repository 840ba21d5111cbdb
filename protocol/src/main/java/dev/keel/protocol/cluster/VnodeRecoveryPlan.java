package dev.keel.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a vnode's recovery goes on from.
 *
 * @param vnodes the one that was named, and the other half of its split if that was not complete
 * @param recoveries how often it had been recovered before
 * @param survivor null if every replica is lost
 * @param lostBrokers those whose copies of records will not be looked at
 */
public record VnodeRecoveryPlan(
    List<VnodeId> vnodes,
    int recoveries,
    @Nullable BrokerId survivor,
    List<BrokerId> lostBrokers) {}

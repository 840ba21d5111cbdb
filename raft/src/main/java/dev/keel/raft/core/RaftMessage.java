package dev.keel.raft.core;

import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;

/**
 * An RPC between two replicas. It may be lost, delayed, repeated or reordered.
 *
 * @param standing the sender's
 * @param toTenure the receiver's latest tenure, as far as the sender knows
 */
public record RaftMessage(
    ReplicaIncarnation from,
    ReplicaIncarnation to,
    Standing standing,
    Tenure toTenure,
    RaftRpc rpc) {}

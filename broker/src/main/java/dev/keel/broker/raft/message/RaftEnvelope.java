package dev.keel.broker.raft.message;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.codec.Codec;
import dev.keel.raft.core.RaftMessage;
import dev.keel.raft.core.RaftRpc;
import dev.keel.raft.core.Standing;

/**
 * A {@link RaftMessage} as it is sent. The transport supplies the two disks and the group.
 *
 * @param fromSince when the sender's incarnation began
 * @param toSince when the receiver's incarnation began
 */
public record RaftEnvelope(
    long fromSince, long toSince, RaftRpc message, Standing standing, Tenure toTenure) {
  public static final Codec<RaftEnvelope> CODEC = Codec.of(RaftEnvelope.class);

  public static RaftEnvelope of(RaftMessage message) {
    return new RaftEnvelope(
        message.from().since(),
        message.to().since(),
        message.rpc(),
        message.standing(),
        message.toTenure());
  }

  public RaftMessage open(DiskId from, DiskId to) {
    return new RaftMessage(
        new ReplicaIncarnation(from, fromSince),
        new ReplicaIncarnation(to, toSince),
        standing,
        toTenure,
        message);
  }
}

package dev.keel.broker.raft.message;

import dev.keel.protocol.codec.Codec;

/**
 * A Raft RPC, with the replica incarnations of its sender and receiver. The transport supplies
 * their disks and the group.
 *
 * @param fromSince when the sender's incarnation began
 * @param toSince when the receiver's incarnation began
 */
public record RaftEnvelope(long fromSince, long toSince, RaftRpc message) {
  public static final Codec<RaftEnvelope> CODEC = Codec.of(RaftEnvelope.class);
}

package dev.keel.broker.raft.message;

import dev.keel.protocol.codec.Codec;

/**
 * A message, and the tenures that it is between. The transport names their disks and the group.
 *
 * @param fromSince when the sender's tenure began
 * @param toSince when that of the replica that it is meant for began
 */
public record RaftEnvelope(long fromSince, long toSince, RaftRpc message) {
  public static final Codec<RaftEnvelope> CODEC = Codec.of(RaftEnvelope.class);
}

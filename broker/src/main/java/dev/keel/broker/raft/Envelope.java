package dev.keel.broker.raft;

import dev.keel.protocol.codec.Codec;

/**
 * A message, and the tenures that it is between. The transport names their disks and the group.
 *
 * @param fromSince when the sender's tenure began
 * @param toSince when that of the replica that it is meant for began
 */
public record Envelope(long fromSince, long toSince, Message message) {
  public static final Codec<Envelope> CODEC = Codec.of(Envelope.class);
}

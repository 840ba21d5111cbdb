package dev.keel.protocol.wire;

import dev.keel.common.Bytes;
import dev.keel.protocol.Tag;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.codec.MalformedException;
import java.util.Optional;

/**
 * As much of a {@link Frame} as any build can read, so that a call that it cannot read fails alone.
 * The tags are the frames' own.
 */
public sealed interface CallHeader {
  Codec<CallHeader> CODEC = Codec.of(CallHeader.class);

  long id();

  @Tag(3)
  record OfCall(long id) implements CallHeader {}

  @Tag(5)
  record OfRefusal(long id) implements CallHeader {}

  /** Empty if the frame is neither a call nor a refusal. */
  static Optional<CallHeader> of(Bytes frame) {
    try {
      return Optional.of(CODEC.decode(frame));
    } catch (MalformedException otherFrame) {
      return Optional.empty();
    }
  }
}

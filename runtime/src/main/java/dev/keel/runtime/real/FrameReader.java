package dev.keel.runtime.real;

import dev.keel.common.Bytes;
import dev.keel.runtime.Network;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into frames, each led by its length in four bytes. A frame's buffer grows with what
 * has arrived of it, so announcing a long one costs the receiver nothing.
 */
final class FrameReader {
  private static final byte[] NOTHING = {};

  private int lengthBytesRead;
  private long length;
  private byte[] frame = NOTHING;
  private int filled;

  /** Reads up to the end of the next frame and returns it, or null if there is not all of one. */
  @Nullable Bytes next(ByteBuf in) {
    for (; lengthBytesRead < Integer.BYTES && in.isReadable(); lengthBytesRead++) {
      length = length << Byte.SIZE | in.readUnsignedByte();
    }
    if (lengthBytesRead < Integer.BYTES || isBroken()) {
      return null;
    }
    int arrived = (int) Math.min(length - filled, in.readableBytes());
    if (filled + arrived > frame.length) {
      frame = Arrays.copyOf(frame, Math.clamp(2L * filled, filled + arrived, (int) length));
    }
    in.readBytes(frame, filled, arrived);
    filled += arrived;
    return filled == length ? take() : null;
  }

  /** How much has come of a frame that is not yet whole. */
  int filledBytes() {
    return filled;
  }

  /** Whether the stream has announced a frame longer than any may be. */
  boolean isBroken() {
    return length > Network.MAX_FRAME_BYTES;
  }

  private Bytes take() {
    Bytes whole = Bytes.wrap(frame);
    lengthBytesRead = 0;
    length = 0;
    frame = NOTHING;
    filled = 0;
    return whole;
  }
}

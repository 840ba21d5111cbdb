package dev.keel.storage.format;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.Bytes;
import dev.keel.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Reads what a {@link FrameWriter} wrote. Nothing is given out before its checksum is verified. */
public final class Frames {
  private Frames() {}

  /** The contents of the frame at that place in {@code bytes}, if a whole one is there. */
  public static Optional<ByteBuffer> find(ByteBuffer bytes, int offset, int frameBytes) {
    int length = frameBytes - FrameWriter.CHECKSUM_BYTES;
    if (length < 0 || frameBytes > bytes.limit() - offset) {
      return Optional.empty();
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(offset, length));
    return (int) checksum.getValue() == bytes.getInt(offset + length)
        ? Optional.of(bytes.slice(offset, length))
        : Optional.empty();
  }

  /** The contents of a frame that is known to have been flushed. */
  public static ByteBuffer read(DiskFile file, String name, long offset, int frameBytes) {
    ByteBuffer bytes = ByteBuffer.allocate(frameBytes);
    try {
      file.read(offset, bytes);
    } catch (UncheckedIOException e) {
      throw new DamageException(
          name, "cannot be read at byte " + offset, requireNonNull(e.getCause()));
    }
    return find(bytes.flip(), 0, frameBytes)
        .orElseThrow(() -> new DamageException(name, "is damaged at byte " + offset));
  }

  /** Takes what {@link FrameWriter#putBytes} wrote, without copying it. */
  public static Bytes getBytes(ByteBuffer frame) {
    int length = frame.getInt();
    Bytes bytes = Bytes.wrap(frame.array(), frame.arrayOffset() + frame.position(), length);
    frame.position(frame.position() + length);
    return bytes;
  }
}

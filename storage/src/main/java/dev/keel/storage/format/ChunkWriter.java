package dev.keel.storage.format;

import dev.keel.common.Bytes;
import dev.keel.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Writes chunks, which are byte sequences of any length that end in a CRC32C, through a buffer of
 * fixed size.
 */
public final class ChunkWriter {
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  private final DiskFile file;
  private final ByteBuffer buffer;
  private final CRC32C checksum = new CRC32C();
  private long written;

  /** How much of the buffer is already in the checksum, or belongs to earlier chunks. */
  private int checksummedBytes;

  /** The buffer is this writer's until it has flushed for the last time. */
  public ChunkWriter(DiskFile file, long offset, ByteBuffer buffer) {
    this.file = file;
    this.written = offset;
    this.buffer = buffer.clear();
  }

  /** Where in the file the next byte will go. */
  public long offset() {
    return written + buffer.position();
  }

  public void putByte(int value) {
    bufferWithSpaceFor(Byte.BYTES).put((byte) value);
  }

  public void putInt(int value) {
    bufferWithSpaceFor(Integer.BYTES).putInt(value);
  }

  public void putLong(long value) {
    bufferWithSpaceFor(Long.BYTES).putLong(value);
  }

  /** Writes a length, and then the bytes. */
  public void putBytes(Bytes bytes) {
    putInt(bytes.length());
    put(ByteBuffer.wrap(bytes.array()), bytes.offset(), bytes.length());
  }

  /** Changes nothing of {@code from}, not even its position. */
  public void put(ByteBuffer from, int offset, int length) {
    for (int done = 0; done < length; ) {
      int part = Math.min(bufferWithSpaceFor(1).remaining(), length - done);
      buffer.put(buffer.position(), from, offset + done, part).position(buffer.position() + part);
      done += part;
    }
  }

  public void endChunk() {
    updateChecksum();
    putInt((int) checksum.getValue());
    checksum.reset();
    checksummedBytes = buffer.position();
  }

  public void flush() {
    drain();
    file.flush();
  }

  /** Writes what is buffered to the file, with no fsync. */
  public void drain() {
    updateChecksum();
    int length = buffer.position();
    file.write(written, buffer.flip());
    written += length;
    buffer.clear();
    checksummedBytes = 0;
  }

  private ByteBuffer bufferWithSpaceFor(int bytes) {
    if (buffer.remaining() < bytes) {
      drain();
    }
    return buffer;
  }

  private void updateChecksum() {
    checksum.update(buffer.slice(checksummedBytes, buffer.position() - checksummedBytes));
    checksummedBytes = buffer.position();
  }
}

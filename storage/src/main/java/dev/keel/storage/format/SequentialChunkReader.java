package dev.keel.storage.format;

import dev.keel.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Reads a file's chunks in order through a read-ahead buffer. */
public final class SequentialChunkReader {
  private final DiskFile file;
  private final String name;
  private final ByteBuffer buffer;
  private long start;

  public SequentialChunkReader(DiskFile file, String name, int bytes) {
    this.file = file;
    this.name = name;
    this.buffer = ByteBuffer.allocate(bytes).limit(0);
  }

  /**
   * Does as {@link ChunkReader#read}, but what it gives is good only until the next call.
   *
   * @param wantedBytes how much from {@code offset} on is worth reading, if the buffer must be
   *     filled
   */
  public ByteBuffer read(long offset, int chunkBytes, LongSupplier wantedBytes) {
    if (needsMove(offset, chunkBytes)) {
      moveTo(offset, Math.clamp(wantedBytes.getAsLong(), 0, buffer.capacity()));
    }
    Optional<ByteBuffer> found =
        covers(offset, chunkBytes)
            ? ChunkReader.find(buffer, (int) (offset - start), chunkBytes)
            : Optional.empty();
    return found.orElseGet(() -> ChunkReader.read(file, name, offset, chunkBytes));
  }

  /**
   * Does as {@link ChunkReader#read} for bytes whose checksum is kept elsewhere, and gives a copy.
   */
  public ByteBuffer copy(long offset, int length, int checksum) {
    if (needsMove(offset, length)) {
      moveTo(Math.clamp(file.size() - buffer.capacity(), 0, offset), buffer.capacity());
    }
    if (covers(offset, length)) {
      ByteBuffer bytes = ByteBuffer.allocate(length).put(0, buffer, (int) (offset - start), length);
      if (ChunkReader.checksumOf(bytes.slice()) == checksum) {
        return bytes;
      }
    }
    return ChunkReader.read(file, name, offset, length, checksum);
  }

  /** {@link ChunkReader} reports an extent that is not in the file. */
  private boolean needsMove(long offset, int length) {
    return length <= buffer.capacity()
        && !covers(offset, length)
        && offset >= 0
        && offset + buffer.capacity() >= 0;
  }

  private boolean covers(long offset, int chunkBytes) {
    return chunkBytes >= 0 && start <= offset && offset - start <= buffer.limit() - chunkBytes;
  }

  private void moveTo(long offset, int bytes) {
    start = offset;

    try {
      file.read(offset, buffer.clear().limit(bytes));
      buffer.flip();
    } catch (UncheckedIOException e) {
      // The fault may lie beyond the chunk that is wanted, which will be read by itself.
      buffer.limit(0);
    }
  }
}

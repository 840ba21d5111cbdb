package dev.keel.storage.format;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Bytes;
import dev.keel.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Reads the checksummed chunks that a {@link ChunkWriter} wrote, and verifies each before returning
 * it.
 */
public final class ChunkReader {
  private static final int LARGE_BYTES = 1 << 20;

  private ChunkReader() {}

  /** The contents of the chunk at that place in {@code bytes}, if a whole one is there. */
  public static Optional<ByteBuffer> find(ByteBuffer bytes, int offset, int chunkBytes) {
    int length = chunkBytes - ChunkWriter.CHECKSUM_BYTES;
    if (length < 0 || chunkBytes > bytes.limit() - offset) {
      return Optional.empty();
    }
    return checksumOf(bytes.slice(offset, length)) == bytes.getInt(offset + length)
        ? Optional.of(bytes.slice(offset, length))
        : Optional.empty();
  }

  /** The contents of a chunk that is known to have been flushed. */
  public static ByteBuffer read(DiskFile file, String name, long offset, int chunkBytes) {
    return find(readExtent(file, name, offset, chunkBytes), 0, chunkBytes)
        .orElseThrow(() -> new DamageException(name, "is damaged at byte " + offset));
  }

  /**
   * The one chunk that follows a file's header. It checks the length too, since a truncated body of
   * four zeros would pass as an empty chunk.
   */
  public static ByteBuffer readBody(DiskFile file, String name) {
    int length = Math.toIntExact(file.size() - FileKind.HEADER_BYTES);
    if (length <= ChunkWriter.CHECKSUM_BYTES) {
      throw new DamageException(name, "is cut short");
    }
    return read(file, name, FileKind.HEADER_BYTES, length);
  }

  /** Bytes that are known to have been flushed, and whose checksum is kept elsewhere. */
  public static ByteBuffer read(DiskFile file, String name, long offset, int length, int checksum) {
    ByteBuffer bytes = readExtent(file, name, offset, length);
    if (bytes.limit() < length || checksumOf(bytes.slice()) != checksum) {
      throw new DamageException(name, "is damaged at byte " + offset);
    }
    return bytes;
  }

  /** Fills a buffer with bytes in which to {@link #find} chunks, unless the file ends first. */
  public static ByteBuffer readUnchecked(
      DiskFile file, String name, long offset, ByteBuffer bytes) {
    try {
      file.read(offset, bytes.clear());
    } catch (UncheckedIOException e) {
      throw new DamageException(
          name, "cannot be read at byte " + offset, requireNonNull(e.getCause()));
    }
    return bytes.flip();
  }

  /** Decodes a chunk that holds nothing but items of one kind. */
  public static <T> List<T> decodeAll(
      ByteBuffer chunk, String name, Function<ByteBuffer, T> getItem) {
    return UnknownFormatException.whileDecoding(
        name,
        () -> {
          List<T> items = new ArrayList<>();
          while (chunk.hasRemaining()) {
            items.add(getItem.apply(chunk));
          }
          return items;
        });
  }

  /** Takes the next bytes of a chunk, without copying them. */
  public static Bytes getBytes(ByteBuffer chunk, int length) {
    Bytes bytes = Bytes.wrap(chunk.array(), chunk.arrayOffset() + chunk.position(), length);
    chunk.position(chunk.position() + length);
    return bytes;
  }

  /**
   * An extent comes from another chunk. A large one is compared with the file before it is
   * allocated.
   */
  private static ByteBuffer readExtent(DiskFile file, String name, long offset, int length) {
    if (offset < 0
        || length < 0
        || offset + length < 0
        || (length > LARGE_BYTES && offset + length > file.size())) {
      throw new DamageException(name, "is damaged at byte " + offset);
    }
    return readUnchecked(file, name, offset, ByteBuffer.allocate(length));
  }

  static int checksumOf(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}

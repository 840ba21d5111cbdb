package dev.keel.storage.sorted;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.record.Zstandard;
import dev.keel.runtime.Network;
import dev.keel.storage.format.ChunkReader;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.DamageException;
import dev.keel.storage.format.UnknownFormatException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A block of a sorted file: a byte of flags, and then one segment's batches, compressed together if
 * that gains enough. The checksum covers the stored bytes, so the scrub decompresses nothing.
 */
final class BlockFormat {
  private static final byte PLAIN = 0;
  private static final byte ZSTD = 1;

  /** A block is closed by the batch that fills it, and no batch is longer than a frame. */
  private static final int MAX_PLAIN_BYTES = 2 * Network.MAX_FRAME_BYTES;

  private BlockFormat() {}

  static void put(ChunkWriter out, Bytes batches) {
    Optional<Bytes> compressed = Zstandard.compress(batches);
    Bytes stored = compressed.orElse(batches);
    out.putByte(compressed.isPresent() ? ZSTD : PLAIN);
    out.put(ByteBuffer.wrap(stored.array()), stored.offset(), stored.length());
    out.endChunk();
  }

  /** The batches of a verified chunk of the file {@code name}. */
  static ByteBuffer get(ByteBuffer chunk, String name) {
    if (!chunk.hasRemaining()) {
      // Four zeros pass as an empty chunk and its checksum.
      throw new DamageException(name, "has an empty block");
    }
    byte flags = chunk.get();
    return switch (flags) {
      case PLAIN -> chunk.slice();
      case ZSTD ->
          Zstandard.decompress(ChunkReader.getBytes(chunk, chunk.remaining()), MAX_PLAIN_BYTES)
              .map(plain -> ByteBuffer.wrap(plain.array()))
              .orElseThrow(() -> new DamageException(name, "has a block that does not inflate"));
      default ->
          throw new UnknownFormatException(
              "A block of the file " + name, "encoding", flags, new VersionRange(PLAIN, ZSTD));
    };
  }
}

package dev.keel.kafka;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyCodec;

/**
 * Decompresses a batch up to a limit. Kafka's own iterator, and Snappy's stream, would allocate
 * whatever size the input claims, and a broker exits when it is out of memory.
 */
final class BoundedDecompression {
  private BoundedDecompression() {}

  static ByteBuffer decompress(CompressionType type, ByteBuffer compressed, int limit)
      throws IOException {
    if (type == CompressionType.SNAPPY) {
      return snappy(compressed, limit);
    }
    try (InputStream stream =
        Compression.of(type)
            .build()
            .wrapForInput(compressed, RecordBatch.MAGIC_VALUE_V2, BufferSupplier.NO_CACHING)) {
      byte[] plain = stream.readNBytes(limit + 1);
      requireWithin(limit, plain.length);
      return ByteBuffer.wrap(plain);
    }
  }

  /** librdkafka sends one bare block. Java's producer sends a header, and blocks with lengths. */
  private static ByteBuffer snappy(ByteBuffer compressed, int limit) throws IOException {
    ByteBuffer magic = ByteBuffer.wrap(SnappyCodec.getMagicHeader());
    boolean framed =
        compressed.remaining() >= SnappyCodec.headerSize()
            && compressed.slice(0, magic.remaining()).equals(magic);
    compressed.position(framed ? SnappyCodec.headerSize() : 0);
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    while (compressed.hasRemaining()) {
      int length = framed ? compressed.getInt() : compressed.remaining();
      ByteBuffer block = compressed.slice(compressed.position(), length);
      compressed.position(compressed.position() + length);
      int plainLength = Snappy.uncompressedLength(block.array(), block.arrayOffset(), length);
      requireWithin(limit - plain.size(), Integer.toUnsignedLong(plainLength));
      byte[] output = new byte[plainLength];
      Snappy.uncompress(block.array(), block.arrayOffset(), length, output, 0);
      plain.writeBytes(output);
    }
    return ByteBuffer.wrap(plain.toByteArray());
  }

  private static void requireWithin(int limit, long bytes) {
    if (bytes > limit) {
      throw new RecordTooLargeException(
          "A request may hold at most 16 MiB once it is decompressed.");
    }
  }
}

package dev.keel.storage.format;

import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.nio.ByteBuffer;

/** How segments' names and batches are laid out, in every kind of file. */
public final class SegmentFormat {
  public static final int ID_BYTES = 2 * Long.BYTES;
  private static final int BATCH_HEADER_BYTES = 4 * Long.BYTES + 2 * Integer.BYTES;

  private SegmentFormat() {}

  public static void putId(ChunkWriter out, SegmentId segment) {
    out.putLong(segment.topic().value());
    out.putLong(segment.number());
  }

  public static SegmentId getId(ByteBuffer in) {
    return new SegmentId(new TopicId(in.getLong()), in.getLong());
  }

  public static int sizeOf(Batch batch) {
    return BATCH_HEADER_BYTES + batch.records().length();
  }

  public static void putBatch(ChunkWriter out, Batch batch) {
    out.putLong(batch.position());
    out.putInt(batch.count());
    out.putLong(batch.timestampMillis());
    out.putLong(batch.producer().value());
    out.putLong(batch.lastSequence());
    out.putBytes(batch.records());
  }

  public static Batch getBatch(ByteBuffer in) {
    return new Batch(
        in.getLong(),
        in.getInt(),
        in.getLong(),
        new ProducerId(in.getLong()),
        in.getLong(),
        Chunks.getBytes(in));
  }
}

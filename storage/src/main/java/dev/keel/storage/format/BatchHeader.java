package dev.keel.storage.format;

import dev.keel.common.Bytes;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import java.nio.ByteBuffer;

/** A batch's metadata, which precedes its records in every kind of file. */
public record BatchHeader(
    long position,
    int count,
    long timestampMillis,
    long producer,
    long lastSequence,
    int flags,
    int recordBytes) {
  public static final int BYTES = 4 * Long.BYTES + 2 * Integer.BYTES + Byte.BYTES;

  public static BatchHeader of(Batch batch) {
    return new BatchHeader(
        batch.position(),
        batch.count(),
        batch.timestampMillis(),
        batch.producer().value(),
        batch.lastSequence(),
        batch.flags(),
        batch.records().length());
  }

  public static BatchHeader get(ByteBuffer in) {
    return new BatchHeader(
        in.getLong(), in.getInt(), in.getLong(), in.getLong(), in.getLong(), in.get(), in.getInt());
  }

  /** Takes a header and its records, without copying them. */
  public static Batch getBatch(ByteBuffer in) {
    BatchHeader header = get(in);
    return header.with(ChunkReader.getBytes(in, header.recordBytes));
  }

  public void put(ByteBuffer out) {
    out.putLong(position).putInt(count).putLong(timestampMillis);
    out.putLong(producer).putLong(lastSequence).put((byte) flags).putInt(recordBytes);
  }

  public Batch with(Bytes records) {
    return new Batch(
        position, count, timestampMillis, new ProducerId(producer), lastSequence, records, flags);
  }

  public long end() {
    return position + count;
  }

  /** The size of the header and the records together. */
  public int batchBytes() {
    return BYTES + recordBytes;
  }
}

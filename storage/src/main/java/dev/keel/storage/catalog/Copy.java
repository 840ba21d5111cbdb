package dev.keel.storage.catalog;

import static dev.keel.protocol.Invariant.check;

import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Tally;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.SegmentFormat;
import dev.keel.storage.journal.Stage;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** The catalog's account of this broker's copy of one segment. */
public final class Copy {
  private Stage stage = Stage.OPEN;
  private long start;
  private long end;
  private long recordBytes;
  private long storedBytes;
  private long lastTimestampMillis;
  private long firstAppend;
  private long lastAppend;
  private Map<ProducerId, Long> lastSequences = new LinkedHashMap<>(2);

  Copy() {}

  public Stage stage() {
    return stage;
  }

  public boolean isEmpty() {
    return start == end;
  }

  public long start() {
    return start;
  }

  public long end() {
    return end;
  }

  public long lastTimestampMillis() {
    return lastTimestampMillis;
  }

  /** The most that its batches can take in sorted files. */
  public long storedBytes() {
    return storedBytes;
  }

  /** From its first append to its last. */
  public Span span() {
    return new Span(firstAppend, lastAppend + 1);
  }

  public Tally tally() {
    return new Tally(end, recordBytes, lastTimestampMillis, new LinkedHashMap<>(lastSequences));
  }

  void append(Batch batch, long appendNumber) {
    check(batch.count() > 0, "a batch has records");
    if (isEmpty()) {
      start = batch.position();
      firstAppend = appendNumber;
    } else {
      check(batch.position() == end, "a batch begins at the end of its copy");
    }
    end = batch.end();
    recordBytes += batch.records().length();
    storedBytes += SegmentFormat.sizeOf(batch) + ChunkWriter.CHECKSUM_BYTES;
    lastTimestampMillis = batch.timestampMillis();
    lastAppend = appendNumber;
    if (!stage.hasReached(Stage.SETTLED)) {
      lastSequences.put(batch.producer(), batch.lastSequence());
    }
  }

  void advance(Stage next) {
    stage = next;
    if (stage.hasReached(Stage.SETTLED)) {
      lastSequences = Collections.emptyMap();
    }
  }

  void put(ChunkWriter out) {
    out.putByte(stage.code());
    out.putLong(start);
    out.putLong(end);
    out.putLong(recordBytes);
    out.putLong(storedBytes);
    out.putLong(lastTimestampMillis);
    out.putLong(firstAppend);
    out.putLong(lastAppend);
    out.putInt(lastSequences.size());
    lastSequences.forEach(
        (producer, sequence) -> {
          out.putLong(producer.value());
          out.putLong(sequence);
        });
  }

  static Copy get(ByteBuffer in) {
    Copy copy = new Copy();
    copy.advance(Stage.ofCode(in.get()));
    copy.start = in.getLong();
    copy.end = in.getLong();
    copy.recordBytes = in.getLong();
    copy.storedBytes = in.getLong();
    copy.lastTimestampMillis = in.getLong();
    copy.firstAppend = in.getLong();
    copy.lastAppend = in.getLong();
    for (int left = in.getInt(); left > 0; left--) {
      copy.lastSequences.put(new ProducerId(in.getLong()), in.getLong());
    }
    return copy;
  }
}

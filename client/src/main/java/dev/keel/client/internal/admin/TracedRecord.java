package dev.keel.client.internal.admin;

import dev.keel.client.ReadRecord;
import dev.keel.client.RecordId;
import dev.keel.protocol.record.RecordOrigin;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.topic.OrphanedTail;
import java.util.ArrayList;
import java.util.List;

/** A stored record, and who first sent it. */
public record TracedRecord(ReadRecord record, RecordOrigin origin) {
  /** Unpacks a batch of a tail, or of its topic. A record that was republished keeps its origin. */
  static List<TracedRecord> allIn(Batch batch, OrphanedTail tail) {
    List<TracedRecord> traced = new ArrayList<>();
    long[] sequences = batch.sequenceBounds();
    RecordScanner scanner = new RecordScanner(batch.packedRecords());
    for (int i = 0; scanner.next(); i++) {
      var id =
          new RecordId(tail.segment().topic().value(), scanner.keyHash(), batch.position() + i);
      RecordOrigin stored = batch.sender().isRepublisher() ? scanner.origin() : null;
      traced.add(
          new TracedRecord(
              new ReadRecord(
                  tail.topic().value(),
                  id,
                  batch.timestampMillis(),
                  scanner.key(),
                  scanner.value(),
                  scanner.headerList(),
                  scanner.tombstone(),
                  scanner.eventTime()),
              stored != null
                  ? stored
                  : new RecordOrigin(batch.sender().value(), sequences[i], tail.beginning())));
    }
    return traced;
  }

  ProducerId producer() {
    return new ProducerId(origin.producer());
  }
}

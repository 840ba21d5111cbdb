package dev.keel.broker.segment;

import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.wire.DataRequest.FindFirstRecord;
import dev.keel.storage.SegmentStore;
import java.util.List;

/** Reads a part of this broker's copy of a segment, to answer one {@link FindFirstRecord}. */
public final class FirstRecordScan {

  private FirstRecordScan() {}

  public static void run(
      SegmentStore store, FindFirstRecord request, Callback<FindFirstRecord.Found> done) {
    store.read(
        request.segment(),
        request.from().lowest(),
        request.until(),
        request.maxBytes(),
        done.delegateFailure(batches -> done.ok(scan(batches, request.from()))));
  }

  private static FindFirstRecord.Found scan(List<Batch> batches, StepFunction from) {
    for (Batch batch : batches) {
      RecordScanner scanner = new RecordScanner(batch.packedRecords());
      for (long position = batch.position(); scanner.next(); position++) {
        long first = from.at(scanner.keyHash());
        if (first != StepFunction.ABSENT && position >= first) {
          return new FindFirstRecord.Found(position, true);
        }
      }
    }
    return new FindFirstRecord.Found(batches.getLast().end(), false);
  }
}

package dev.keel.broker.segment;

import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.wire.DataRequest.CountAhead;
import dev.keel.storage.SegmentStore;
import java.util.List;

/** Reads a part of this broker's copy of a segment, to answer one {@link CountAhead}. */
public final class RecordCountScan {
  private RecordCountScan() {}

  public static void run(
      SegmentStore store, CountAhead request, Callback<CountAhead.Counted> done) {
    store.read(
        request.segment(),
        request.from(),
        request.until(),
        request.maxBytes(),
        done.delegateFailure(batches -> done.ok(count(batches, request))));
  }

  private static CountAhead.Counted count(List<Batch> batches, CountAhead request) {
    long end = Math.min(request.until(), batches.getLast().end());
    long records = 0;
    for (Batch batch : batches) {
      RecordScanner scanner = new RecordScanner(batch.packedRecords());
      for (long position = batch.position(); position < end && scanner.next(); position++) {
        if (position >= request.from()) {
          long first = request.cursor().at(scanner.keyHash());
          records += first != StepFunction.ABSENT && position >= first ? 1 : 0;
        }
      }
    }
    return new CountAhead.Counted(
        records, end, batches.stream().mapToLong(Batch::packedBytes).sum());
  }
}

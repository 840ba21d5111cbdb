package dev.keel.broker.segment;

import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.wire.DataRequest.FindLastRecords;
import dev.keel.storage.SegmentStore;
import java.util.Arrays;

/** Reads a part of this broker's copy of a segment, to answer one {@link FindLastRecords}. */
public final class LastRecordScan {
  private static final int READ_BYTES = 1 << 20;

  private final SegmentStore store;
  private final FindLastRecords request;
  private final Callback<FindLastRecords.Found> done;
  private final long[] boundaries;

  /** By the boundary at which a slice of the keys begins. */
  private final long[] ends;

  private LastRecordScan(
      SegmentStore store, FindLastRecords request, Callback<FindLastRecords.Found> done) {
    this.store = store;
    this.request = request;
    this.done = done;
    this.boundaries = request.boundaries().stream().mapToLong(Long::longValue).toArray();
    this.ends = new long[boundaries.length];
    Arrays.fill(ends, StepFunction.ABSENT);
  }

  public static void run(
      SegmentStore store, FindLastRecords request, Callback<FindLastRecords.Found> done) {
    new LastRecordScan(store, request, done).readFrom(request.from());
  }

  private void readFrom(long position) {
    if (position >= request.until()) {
      finish();
      return;
    }
    store.read(
        request.segment(),
        position,
        request.until(),
        READ_BYTES,
        done.delegateFailure(
            batches -> {
              batches.forEach(this::scan);
              readFrom(batches.getLast().end());
            }));
  }

  private void scan(Batch batch) {
    RecordScanner scanner = new RecordScanner(batch.packedRecords());
    for (long end = batch.position() + 1; scanner.next(); end++) {
      int found = Arrays.binarySearch(boundaries, scanner.keyHash());
      int slice = found >= 0 ? found : -found - 2;
      if (slice >= 0) {
        ends[slice] = end;
      }
    }
  }

  private void finish() {
    StepFunction.Builder steps = new StepFunction.Builder();
    for (int slice = 0; slice + 1 < boundaries.length; slice++) {
      steps.add(boundaries[slice], boundaries[slice + 1], ends[slice]);
    }
    done.ok(new FindLastRecords.Found(steps.build()));
  }
}

package dev.keel.broker.delivery;

import dev.keel.common.Bytes;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.record.BatchFlags;
import dev.keel.protocol.record.RecordRun;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.segment.Batch;
import java.util.ArrayList;
import java.util.List;

/**
 * Filters a segment's batches to the records of one reader's keys that lie ahead of its positions.
 */
final class KeyFilter {
  private final StepFunction from;

  /** From this position on the reader wants every record, so none has to be looked at. */
  private final long wantsAllFrom;

  /** The segment's records all have keys within {@code range}. */
  KeyFilter(StepFunction from, KeyRange range) {
    this.from = from;
    this.wantsAllFrom =
        new KeySet(from).containsAll(KeySet.of(range)) ? from.highest() : Long.MAX_VALUE;
  }

  List<RecordRun> filter(List<Batch> batches) {
    List<RecordRun> runs = new ArrayList<>(batches.size());
    for (Batch batch : batches) {
      if (batch.position() >= wantsAllFrom) {
        runs.add(whole(batch));
      } else {
        filter(batch, runs);
      }
    }
    return runs;
  }

  private void filter(Batch batch, List<RecordRun> runs) {
    Bytes packed = batch.packedRecords();
    RecordScanner scanner = new RecordScanner(packed);
    int count = 0;
    int start = 0;
    int end = 0;
    for (long position = batch.position(); position <= batch.end(); position++) {
      if (scanner.next() && wants(scanner.keyHash(), position)) {
        start = count++ == 0 ? scanner.start() : start;
        end = scanner.end();
      } else if (count > 0) {
        runs.add(
            count == batch.count()
                ? whole(batch)
                : new RecordRun(
                    position - count,
                    count,
                    batch.timestampMillis(),
                    packed.slice(start, end - start),
                    BatchFlags.NONE));
        count = 0;
      }
    }
  }

  private static RecordRun whole(Batch batch) {
    return new RecordRun(
        batch.position(),
        batch.count(),
        batch.timestampMillis(),
        batch.encodedRecords(),
        batch.encoding());
  }

  private boolean wants(long keyHash, long position) {
    long first = from.at(keyHash);
    return first != StepFunction.ABSENT && position >= first;
  }
}

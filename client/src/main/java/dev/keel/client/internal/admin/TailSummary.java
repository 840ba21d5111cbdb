package dev.keel.client.internal.admin;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.LastNamedBatch;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.topic.OrphanedTail;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** The producers, numbers, keys and times of an orphaned tail's records. */
final class TailSummary {
  final OrphanedTail tail;
  final Map<ProducerId, Long> firstSequences = new HashMap<>();
  final Map<ProducerId, Long> lastSequences = new HashMap<>();
  final Map<ProducerId, LastNamedBatch> named = new LinkedHashMap<>();
  final LongSummaryStatistics keyHashes = new LongSummaryStatistics();
  final LongSummaryStatistics timestamps = new LongSummaryStatistics();

  TailSummary(OrphanedTail tail) {
    this.tail = tail;
  }

  void add(Batch batch, List<TracedRecord> records) {
    timestamps.accept(batch.timestampMillis());

    if (batch.isNamed()) {
      named.put(batch.sender(), LastNamedBatch.of(batch));
    }
    for (TracedRecord traced : records) {
      firstSequences.merge(traced.producer(), traced.origin().sequence(), Math::min);
      lastSequences.merge(traced.producer(), traced.origin().sequence(), Math::max);
      keyHashes.accept(KeyRange.hash(traced.record().key()));
    }
  }

  boolean mayShareRecordsWith(TailSummary other) {
    return keyHashes.getMin() <= other.keyHashes.getMax()
        && other.keyHashes.getMin() <= keyHashes.getMax()
        && lastSequences.keySet().stream()
            .anyMatch(producer -> reaches(other, producer) && other.reaches(this, producer));
  }

  private boolean reaches(TailSummary other, ProducerId producer) {
    Long last = lastSequences.get(producer);
    Long first = other.firstSequences.get(producer);
    return last != null && first != null && first <= last;
  }
}

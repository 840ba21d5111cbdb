package dev.keel.storage;

import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.ProducerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A simple reference model of what {@link SegmentStore} promises of one segment. */
final class ModelCopy {
  final List<Batch> batches = new ArrayList<>();
  boolean fenced;
  private boolean settled;
  private boolean deleted;

  void append(Batch batch) {
    if (!deleted) {
      batches.add(batch);
    }
  }

  void fence() {
    fenced = true;
  }

  void settle() {
    fence();
    settled = true;
  }

  void delete() {
    fence();
    deleted = true;
    batches.clear();
  }

  CopySummary summary() {
    if (batches.isEmpty()) {
      return CopySummary.EMPTY;
    }
    Map<ProducerId, Long> sequences = new HashMap<>();
    batches.forEach(batch -> sequences.put(batch.producer(), batch.lastSequence()));
    return new CopySummary(
        batches.getLast().end(),
        batches.stream().mapToLong(batch -> batch.records().length()).sum(),
        batches.getLast().timestampMillis(),
        settled ? Map.of() : sequences);
  }

  /** The most that a read may give. Empty if it must fail. */
  List<Batch> read(long from, long until) {
    if (batches.isEmpty() || from < batches.getFirst().position()) {
      return List.of();
    }
    return batches.stream().filter(each -> each.end() > from && each.position() < until).toList();
  }

  long seek(long timestampMillis) {
    return batches.stream()
        .filter(batch -> batch.timestampMillis() >= timestampMillis)
        .map(Batch::position)
        .findFirst()
        .orElse(summary().end());
  }
}

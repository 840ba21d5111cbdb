package dev.keel.client.internal.produce;

import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.ProducerHistory;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.StoredEvidence;
import dev.keel.protocol.segment.StoredEvidence.LastAcknowledged;
import dev.keel.protocol.topic.SegmentLocation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps the {@link StoredEvidence} of one claim of a name. */
final class EvidenceTracker {
  private final Map<SegmentId, LastAcknowledged> since = new LinkedHashMap<>();
  private StepFunction sealed = StepFunction.NONE;

  StoredEvidence evidence() {
    return new StoredEvidence(sealed, List.copyOf(since.values()));
  }

  void acknowledged(SegmentLocation by, long sequence, long end) {
    since.put(
        by.segment(), new LastAcknowledged(by.segment(), by.start(), by.range(), sequence, end));
  }

  /** Whether a look-up's history has all that the {@code active} segments' predecessors took. */
  boolean isBorneOutBy(ProducerHistory history, List<SegmentLocation> active) {
    return !sealed.exceeds(history.lastSequence())
        && since.values().stream()
            .allMatch(last -> last.isSealedIn(history) || !isReplaced(last, active));
  }

  void located(ProducerHistory history) {
    sealed = history.lastSequence();
    since.values().removeIf(last -> last.isSealedIn(history));
  }

  private static boolean isReplaced(LastAcknowledged last, List<SegmentLocation> active) {
    return active.stream()
        .anyMatch(
            next ->
                next.range().overlaps(last.keys()) && !last.isFrom(next.segment(), next.start()));
  }
}

package dev.keel.protocol.segment;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Why a named producer takes its records to be stored. A topic that cannot bear it out has been
 * restored from a backup, though no broker may know that.
 *
 * @param sealed the last {@link ProducerHistory#lastSequence} that it was given
 * @param since its last acknowledgment from each segment that this does not cover
 */
public record StoredEvidence(StepFunction sealed, List<LastAcknowledged> since) {
  public static final StoredEvidence NONE = new StoredEvidence(StepFunction.NONE, List.of());

  /** How far each segment must reach whose acknowledgments the history does not cover. */
  public Map<SegmentId, Long> endsNotSealedIn(ProducerHistory history) {
    Map<SegmentId, Long> ends = new LinkedHashMap<>();
    since.stream()
        .filter(last -> !last.isSealedIn(history))
        .forEach(last -> ends.put(last.segment(), last.end()));
    return ends;
  }

  /**
   * Two histories may give a segment the same id, but not the same {@code start}.
   *
   * @param end a position up to which the segment was acknowledged, with this record below it
   */
  public record LastAcknowledged(
      SegmentId segment, long start, KeyRange keys, long sequence, long end) {
    public boolean isSealedIn(ProducerHistory history) {
      return sequence <= history.lastSequence().at(keys.from());
    }

    public boolean isFrom(SegmentId id, long itsStart) {
      return segment.equals(id) && start == itsStart;
    }
  }
}

package dev.keel.protocol.segment;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import java.util.List;

/**
 * Why a named producer takes its records to be stored. A topic that cannot bear it out has been
 * restored from a backup, though no broker may know that.
 *
 * @param sealed the last {@link ProducerHistory#lastSequence} that it was given
 * @param since its last acknowledgment from each segment that this does not cover
 */
public record StoredEvidence(StepFunction sealed, List<LastAcknowledged> since) {
  public static final StoredEvidence NONE = new StoredEvidence(StepFunction.NONE, List.of());

  /** Two histories may give a segment the same id, but not the same {@code start}. */
  public record LastAcknowledged(SegmentId segment, long start, KeyRange keys, long sequence) {
    public boolean isSealedIn(ProducerHistory history) {
      return sequence <= history.lastSequence().at(keys.from());
    }

    public boolean isFrom(SegmentId id, long itsStart) {
      return segment.equals(id) && start == itsStart;
    }
  }
}

package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.BootHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import java.util.List;

/**
 * A copy that its segment's seal did not hear from, and that may reach beyond the sealed end.
 *
 * @param from the sealed end
 * @param witnesses the majority whose lengths decided that end; none if an operator revived it
 * @param to the end of the copy, once the audit has found a tail that may have been acknowledged.
 *     Until then it is {@code from}
 */
public record PossibleTail(
    SegmentId segment, DiskId holder, long from, List<BootHistory> witnesses, long to) {
  public PossibleTail(SegmentId segment, DiskId holder, long from, List<BootHistory> witnesses) {
    this(segment, holder, from, witnesses, from);
  }

  /** Whether it is listed for the operator, and no longer audited. */
  public boolean isOrphaned() {
    return to > from;
  }

  public boolean isRevived() {
    return witnesses.isEmpty();
  }

  PossibleTail endingAt(long end) {
    return new PossibleTail(segment, holder, from, witnesses, end);
  }
}

package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.BootHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A copy that its segment's seal did not hear from, and that may reach beyond the sealed end.
 *
 * @param from the sealed end
 * @param witnesses the majority whose lengths decided that end; none if an operator revived it
 * @param to the end of the copy, once the audit has found a tail that may have been acknowledged.
 *     Until then it is {@code from}
 * @param takenBackTopic the name of its topic, if a rollback has taken back that topic's creation
 */
public record PossibleTail(
    SegmentId segment,
    DiskId holder,
    long from,
    List<BootHistory> witnesses,
    long to,
    @Nullable TopicName takenBackTopic) {
  public PossibleTail(SegmentId segment, DiskId holder, long from, List<BootHistory> witnesses) {
    this(segment, holder, from, witnesses, from, null);
  }

  /** The whole of a copy whose topic the vnode has never had. */
  public static PossibleTail ofTakenBackTopic(TopicName topic, Segment segment, DiskId holder) {
    return new PossibleTail(
        segment.id(), holder, segment.start(), List.of(), segment.start(), topic);
  }

  /** Whether it is listed for the operator, and no longer audited. */
  public boolean isOrphaned() {
    return to > from;
  }

  public boolean isRevived() {
    return witnesses.isEmpty();
  }

  PossibleTail endingAt(long end) {
    return new PossibleTail(segment, holder, from, witnesses, end, takenBackTopic);
  }

  OrphanedTail describe(TopicName topic) {
    return new OrphanedTail(
        topic, segment, from, to, holder, isRevived() && takenBackTopic == null);
  }
}

package dev.keel.storage.catalog;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.format.CopyVersionId;

/**
 * The records that damage may have made unreadable: those appended during {@code span} to the copy
 * versions from {@code first} to {@code last}, inclusive.
 */
public record UnreadableSpan(AppendSpan span, CopyVersionId first, CopyVersionId last) {
  boolean mayTouch(TopicId topic) {
    return first.segment().topic().value() <= topic.value()
        && topic.value() <= last.segment().topic().value();
  }

  boolean mayTouch(SegmentId segment, CopyVersion version) {
    CopyVersionId id = version.idIn(segment);
    return !version.isEmpty()
        && first.compareTo(id) <= 0
        && id.compareTo(last) <= 0
        && version.span().overlaps(span);
  }
}

package dev.keel.storage.catalog;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.format.CopyVersionId;

/**
 * What cannot be read: whatever the editions from {@code first} to {@code last}, both included, had
 * appended during a span.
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
        && version.span().first() < span.end()
        && span.first() < version.span().end();
  }
}

package dev.keel.storage.catalog;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.storage.format.EditionId;

/**
 * What cannot be read: whatever the editions from {@code first} to {@code last}, both included, had
 * appended during a span.
 */
public record Hole(Span span, EditionId first, EditionId last) {
  boolean mayTouch(TopicId topic) {
    return first.segment().topic().value() <= topic.value()
        && topic.value() <= last.segment().topic().value();
  }

  boolean mayTouch(SegmentId segment, Edition edition) {
    EditionId id = edition.idIn(segment);
    return !edition.isEmpty()
        && first.compareTo(id) <= 0
        && id.compareTo(last) <= 0
        && edition.span().first() < span.end()
        && span.first() < edition.span().end();
  }
}

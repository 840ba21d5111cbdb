package dev.keel.storage.format;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;

/**
 * The key by which sorted files order records: a segment and a version number. A damaged copy is
 * rewritten as a new version, and for a while the disk holds both.
 */
public record CopyVersionId(SegmentId segment, int number) implements Comparable<CopyVersionId> {

  public static final CopyVersionId LOWEST =
      new CopyVersionId(
          new SegmentId(new TopicId(Long.MIN_VALUE), Long.MIN_VALUE), Integer.MIN_VALUE);
  public static final CopyVersionId HIGHEST =
      new CopyVersionId(
          new SegmentId(new TopicId(Long.MAX_VALUE), Long.MAX_VALUE), Integer.MAX_VALUE);

  @Override
  public int compareTo(CopyVersionId other) {
    int order = Long.compare(segment.topic().value(), other.segment.topic().value());
    order = order != 0 ? order : Long.compare(segment.number(), other.segment.number());
    return order != 0 ? order : Integer.compare(number, other.number);
  }
}

package dev.keel.storage.format;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.util.Comparator;

/**
 * The name under which records are kept. A copy that is damaged is written again as a new edition,
 * and for a while the disk holds both.
 */
public record EditionId(SegmentId segment, int number) implements Comparable<EditionId> {
  private static final Comparator<EditionId> ORDER =
      Comparator.<EditionId>comparingLong(id -> id.segment().topic().value())
          .thenComparingLong(id -> id.segment().number())
          .thenComparingInt(EditionId::number);

  public static final EditionId LOWEST =
      new EditionId(new SegmentId(new TopicId(Long.MIN_VALUE), Long.MIN_VALUE), Integer.MIN_VALUE);
  public static final EditionId HIGHEST =
      new EditionId(new SegmentId(new TopicId(Long.MAX_VALUE), Long.MAX_VALUE), Integer.MAX_VALUE);

  @Override
  public int compareTo(EditionId other) {
    return ORDER.compare(this, other);
  }
}

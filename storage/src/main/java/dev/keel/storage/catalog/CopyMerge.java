package dev.keel.storage.catalog;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Merges two sorted sequences of copies. Where both have a segment, the newer sequence wins. */
final class CopyMerge implements Iterator<SegmentCopy> {
  private final Iterator<SegmentCopy> newer;
  private final Iterator<SegmentCopy> older;
  private @Nullable SegmentCopy nextNewer;
  private @Nullable SegmentCopy nextOlder;

  CopyMerge(Iterator<SegmentCopy> newer, Iterator<SegmentCopy> older) {
    this.newer = newer;
    this.older = older;
    this.nextNewer = take(newer);
    this.nextOlder = take(older);
  }

  @Override
  public boolean hasNext() {
    return nextNewer != null || nextOlder != null;
  }

  @Override
  public SegmentCopy next() {
    int order =
        nextNewer == null
            ? 1
            : nextOlder == null ? -1 : SegmentCopy.ORDER.compare(nextNewer, nextOlder);
    SegmentCopy lowest = requireNonNull(order <= 0 ? nextNewer : nextOlder);
    if (order <= 0) {
      nextNewer = take(newer);
    }
    if (order >= 0) {
      nextOlder = take(older);
    }
    return lowest;
  }

  private static @Nullable SegmentCopy take(Iterator<SegmentCopy> copies) {
    return copies.hasNext() ? copies.next() : null;
  }
}

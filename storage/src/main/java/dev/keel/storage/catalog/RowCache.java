package dev.keel.storage.catalog;

import dev.keel.protocol.segment.SegmentId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The results of the latest look-ups in one {@link CatalogFileSet}, for one loop. */
final class RowCache {
  private final CatalogFileSet files;
  private final int capacity;

  /** The least recently used comes first. */
  private final SequencedMap<SegmentId, SegmentCopy> rows = new LinkedHashMap<>();

  RowCache(CatalogFileSet files, int capacity) {
    this.files = files;
    this.capacity = capacity;
  }

  CatalogFileSet files() {
    return files;
  }

  /** Whether {@link #find} would not read the disk. */
  boolean knows(SegmentId segment) {
    return !files.mayHold(segment) || rows.containsKey(segment);
  }

  /** A row that the caller must not change. */
  SegmentCopy find(SegmentId segment) {
    SegmentCopy row = take(segment);
    if (files.mayHold(segment)) {
      put(row);
    }
    return row;
  }

  /** A row that becomes the caller's own. */
  SegmentCopy take(SegmentId segment) {
    SegmentCopy row = rows.remove(segment);
    return row != null ? row : files.find(segment);
  }

  void put(SegmentCopy row) {
    rows.putLast(row.segment(), row);
    if (rows.size() > capacity) {
      rows.pollFirstEntry();
    }
  }
}

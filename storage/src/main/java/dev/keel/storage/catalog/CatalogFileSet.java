package dev.keel.storage.catalog;

import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.runtime.Disk;
import dev.keel.storage.format.ChunkWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * The catalog's files, oldest first. A row hides any for the same segment in an older file. It is
 * immutable, so any loop may use it. Whatever returns a row blocks on the disk.
 */
public final class CatalogFileSet {
  static final CatalogFileSet EMPTY = new CatalogFileSet(List.of(), Map.of());

  private final List<CatalogFile> files;

  /**
   * By topic, the highest segment number of any row. A topic's numbers rise, so a new segment is
   * known to have no row without a read.
   */
  private final Map<Long, Long> highestNumbers;

  private CatalogFileSet(List<CatalogFile> files, Map<Long, Long> highestNumbers) {
    this.files = List.copyOf(files);
    this.highestNumbers = highestNumbers;
  }

  /** Opens the files whose numbers {@link #put} wrote. */
  public static CatalogFileSet open(Disk disk, ByteBuffer in) {
    List<CatalogFile> files = new ArrayList<>();
    Map<Long, Long> highestNumbers = new HashMap<>();
    for (int left = in.getInt(); left > 0; left--) {
      files.add(CatalogFile.open(disk, in.getLong(), highestNumbers));
    }
    return new CatalogFileSet(files, highestNumbers);
  }

  public void put(ChunkWriter out) {
    out.putInt(files.size());
    files.forEach(file -> out.putLong(file.number()));
  }

  public List<CatalogFile> files() {
    return files;
  }

  /** A segment's row as a new object, which is empty if there is none. */
  public SegmentCopy find(SegmentId segment) {
    if (mayHold(segment)) {
      for (CatalogFile file : files.reversed()) {
        Optional<SegmentCopy> row = file.copies(segment, segment).findAny();
        if (row.isPresent()) {
          return row.get();
        }
      }
    }
    return new SegmentCopy(segment.topic().value(), segment.number());
  }

  /** The next rows after a segment, in order. */
  public List<SegmentCopy> rowsAfter(SegmentId after, int limit) {
    // The next number would overflow, if the caller skips the rest of a topic.
    return merge(files, after, SegmentCatalog.LAST_SEGMENT)
        .dropWhile(row -> row.segment().equals(after))
        .limit(limit)
        .toList();
  }

  /** The set of other files, which have no rows but this set's and those of {@code added}. */
  CatalogFileSet replacedBy(List<CatalogFile> next, List<SegmentCopy> added) {
    Map<Long, Long> highest = new HashMap<>(highestNumbers);
    added.forEach(copy -> highest.merge(copy.topic, copy.number, Math::max));
    return new CatalogFileSet(next, highest);
  }

  /** Answered from memory. */
  boolean mayHold(SegmentId segment) {
    Long highest = highestNumbers.get(segment.topic().value());
    return highest != null && segment.number() <= highest;
  }

  /** The rows of a topic's segments in a range of numbers. */
  Stream<SegmentCopy> rowsOf(TopicId topic, long from, long until) {
    var first = new SegmentId(topic, from);
    return from < until && mayHold(first)
        ? merge(files, first, new SegmentId(topic, until - 1))
        : Stream.empty();
  }

  /** The rows, hidden or not, that damage may have touched, and some others. */
  Stream<SegmentCopy> rowsNear(UnreadableSpan unreadable) {
    return files.stream()
        .filter(file -> file.span().overlaps(unreadable.span()))
        .flatMap(file -> file.copies(unreadable.first().segment(), unreadable.last().segment()));
  }

  /** The rows of adjacent files that none of them hides, in order. */
  static Stream<SegmentCopy> merge(List<CatalogFile> files, SegmentId first, SegmentId last) {
    Iterator<SegmentCopy> merged = Collections.emptyIterator();
    for (CatalogFile newer : files) {
      merged = new CopyMerge(newer.copies(first, last).iterator(), merged);
    }
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(merged, Spliterator.ORDERED), false);
  }
}

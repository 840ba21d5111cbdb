package dev.keel.storage.catalog;

import dev.keel.storage.format.BinarySearch;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.Varint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * The long stretches of the broker's appends in which a copy version took none, oldest first. They
 * cut its span into <i>extents</i>, so that a read of a quiet segment searches the sorted files of
 * one extent, and not all that were written during the segment's life. Forgetting a gap only makes
 * a search longer.
 *
 * <p>A broker may have thousands of quiet copies, each with all the gaps that it may keep. So they
 * are fields in one array, which is changed in place.
 */
final class AppendGaps {
  /** Bounds a version's memory. Beyond it, the two shortest neighbouring extents are joined. */
  static final int MAX_GAPS = 256;

  private static final int FIRST_APPEND = 0;
  private static final int END_APPEND = 1;
  private static final int END_POSITION = 2;
  private static final int LAST_TIMESTAMP = 3;
  private static final int FIELDS = 4;
  private static final long[] NONE = {};

  /** The version's {@code end} and last timestamp were these throughout {@code span}. */
  record Gap(AppendSpan span, long end, long lastTimestampMillis) {}

  private long[] fields = NONE;
  private int size;

  /** Adds the newest gap. {@code whole} is the version's span, with the append after the gap. */
  void add(Gap gap, AppendSpan whole) {
    append(gap);
    if (size > MAX_GAPS) {
      int at = leastUseful(whole) * FIELDS;
      System.arraycopy(fields, at + FIELDS, fields, at, --size * FIELDS - at);
    }
  }

  void clear() {
    fields = NONE;
    size = 0;
  }

  /** The extent before the first gap that passes a test which all later gaps pass too. */
  AppendSpan extentBefore(Predicate<Gap> test, AppendSpan whole) {
    return extent(BinarySearch.firstIndex(size, index -> test.test(gap(index))), whole);
  }

  List<AppendSpan> extents(AppendSpan whole) {
    List<AppendSpan> extents = new ArrayList<>(size + 1);
    for (int index = 0; index <= size; index++) {
      extents.add(extent(index, whole));
    }
    return extents;
  }

  private AppendSpan extent(int index, AppendSpan whole) {
    return new AppendSpan(extentFirst(index, whole), extentEnd(index, whole));
  }

  private long extentFirst(int index, AppendSpan whole) {
    return index == 0 ? whole.first() : field(index - 1, END_APPEND);
  }

  private long extentEnd(int index, AppendSpan whole) {
    return index == size ? whole.end() : field(index, FIRST_APPEND);
  }

  /** The gap whose two extents would make the shortest one. */
  private int leastUseful(AppendSpan whole) {
    int best = 0;
    long shortest = Long.MAX_VALUE;
    for (int index = 0; index < size; index++) {
      long joined = extentEnd(index + 1, whole) - extentFirst(index, whole);
      if (joined < shortest) {
        best = index;
        shortest = joined;
      }
    }
    return best;
  }

  private Gap gap(int index) {
    return new Gap(
        new AppendSpan(field(index, FIRST_APPEND), field(index, END_APPEND)),
        field(index, END_POSITION),
        field(index, LAST_TIMESTAMP));
  }

  private long field(int index, int field) {
    return fields[index * FIELDS + field];
  }

  private void append(Gap gap) {
    int at = size++ * FIELDS;
    if (at == fields.length) {
      fields = Arrays.copyOf(fields, Math.min(2 * size, MAX_GAPS + 1) * FIELDS);
    }
    fields[at + FIRST_APPEND] = gap.span().first();
    fields[at + END_APPEND] = gap.span().end();
    fields[at + END_POSITION] = gap.end();
    fields[at + LAST_TIMESTAMP] = gap.lastTimestampMillis();
  }

  void put(ChunkWriter out) {
    Varint.put(out, size);
    for (int index = 0; index < size; index++) {
      Gap gap = gap(index);
      gap.span().put(out);
      Varint.put(out, gap.end());
      Varint.put(out, gap.lastTimestampMillis());
    }
  }

  void readFrom(ByteBuffer in) {
    for (int left = Varint.getInt(in); left > 0; left--) {
      append(new Gap(AppendSpan.get(in), Varint.get(in), Varint.get(in)));
    }
  }
}

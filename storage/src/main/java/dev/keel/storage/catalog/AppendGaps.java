package dev.keel.storage.catalog;

import dev.keel.storage.format.BinarySearch;
import dev.keel.storage.format.ChunkWriter;
import dev.keel.storage.format.Varint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The long stretches of the broker's appends in which a copy version took none, oldest first. They
 * cut its span into <i>extents</i>, so that a read of a quiet segment searches the sorted files of
 * one extent, and not all that were written during the segment's life. Forgetting a gap only makes
 * a search longer.
 */
record AppendGaps(List<Gap> gaps) {
  static final AppendGaps NONE = new AppendGaps(List.of());

  /** Bounds a version's memory. Beyond it, the two shortest neighbouring extents are joined. */
  static final int MAX_GAPS = 256;

  /** The version's {@code end} and last timestamp were these throughout {@code span}. */
  record Gap(AppendSpan span, long end, long lastTimestampMillis) {}

  /** Adds the newest gap. {@code whole} is the version's span, with the append after the gap. */
  AppendGaps with(Gap gap, AppendSpan whole) {
    var longer = new AppendGaps(new ArrayList<>(gaps));
    longer.gaps.add(gap);
    if (longer.gaps.size() > MAX_GAPS) {
      longer.gaps.remove(longer.leastUseful(whole));
    }
    return longer;
  }

  /** The extent before the first gap that passes a test which all later gaps pass too. */
  AppendSpan extentBefore(Predicate<Gap> test, AppendSpan whole) {
    return extent(BinarySearch.first(gaps, test), whole);
  }

  List<AppendSpan> extents(AppendSpan whole) {
    List<AppendSpan> extents = new ArrayList<>(gaps.size() + 1);
    for (int index = 0; index <= gaps.size(); index++) {
      extents.add(extent(index, whole));
    }
    return extents;
  }

  private AppendSpan extent(int index, AppendSpan whole) {
    return new AppendSpan(
        index == 0 ? whole.first() : gaps.get(index - 1).span().end(),
        index == gaps.size() ? whole.end() : gaps.get(index).span().first());
  }

  private int leastUseful(AppendSpan whole) {
    int best = 0;
    for (int index = 1; index < gaps.size(); index++) {
      best = lengthWithout(index, whole) < lengthWithout(best, whole) ? index : best;
    }
    return best;
  }

  private long lengthWithout(int gap, AppendSpan whole) {
    return extent(gap + 1, whole).end() - extent(gap, whole).first();
  }

  void put(ChunkWriter out) {
    Varint.put(out, gaps.size());
    for (Gap gap : gaps) {
      gap.span().put(out);
      Varint.put(out, gap.end());
      Varint.put(out, gap.lastTimestampMillis());
    }
  }

  static AppendGaps get(ByteBuffer in) {
    List<Gap> gaps = new ArrayList<>();
    for (int left = Varint.getInt(in); left > 0; left--) {
      gaps.add(new Gap(AppendSpan.get(in), Varint.get(in), Varint.get(in)));
    }
    return gaps.isEmpty() ? NONE : new AppendGaps(gaps);
  }
}

package dev.keel.protocol.keys;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.common.Bytes;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;

/**
 * The key hashes from {@code from} up to {@code to}. Every range is the whole space or a half of
 * another range, so two ranges are either apart or one lies inside the other.
 */
public record KeyRange(long from, long to) {
  /** How many key hashes there are. */
  public static final long SPACE = 1L << 32;

  public static final KeyRange ALL = new KeyRange(0, SPACE);

  public KeyRange {
    if (from < 0
        || to <= from
        || to > SPACE
        || Long.bitCount(to - from) != 1
        || from % (to - from) != 0) {
      throw new IllegalArgumentException("Not a key range: " + from + " to " + to + ".");
    }
  }

  /** Where a key lies in the space: the upper half of its XXH3 hash. */
  public static long hash(Bytes key) {
    return Hashing.xxh3_64().hashBytesToLong(key.array(), key.offset(), key.length()) >>> 32;
  }

  /** Cuts the space into {@code count} ranges, in order, as evenly as halving allows. */
  public static List<KeyRange> cut(int count) {
    Deque<KeyRange> widestFirst = new ArrayDeque<>(List.of(ALL));
    while (widestFirst.size() < count) {
      widestFirst.addAll(widestFirst.removeFirst().halves());
    }
    return widestFirst.stream().sorted(Comparator.comparingLong(KeyRange::from)).toList();
  }

  public long width() {
    return to - from;
  }

  public boolean contains(long hash) {
    return from <= hash && hash < to;
  }

  public boolean contains(KeyRange other) {
    return from <= other.from && other.to <= to;
  }

  public boolean overlaps(KeyRange other) {
    return from < other.to && other.from < to;
  }

  public List<KeyRange> halves() {
    long middle = from + width() / 2;
    return List.of(new KeyRange(from, middle), new KeyRange(middle, to));
  }

  /** The range that this one and its buddy are the halves of. */
  public KeyRange parent() {
    long start = from - from % (2 * width());
    return new KeyRange(start, start + 2 * width());
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits((int) from)
        + "-"
        + HexFormat.of().toHexDigits((int) (to - 1));
  }
}

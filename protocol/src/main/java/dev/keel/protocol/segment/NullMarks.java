package dev.keel.protocol.segment;

import dev.keel.common.Bytes;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Which of a batch's first records have a null value, or a null header. {@link RecordHashes} are
 * stored, and take null for empty, so these tell the two apart.
 *
 * @param bits empty if it is not known. Otherwise bit 0 is set, and two follow for each record
 */
public record NullMarks(Bytes bits) {
  private static final int MAX_RECORDS = 127;

  public static NullMarks of(int records, IntPredicate nullValue, IntPredicate nullHeader) {
    BitSet bits = new BitSet();
    bits.set(0);
    for (int i = 0; i < Math.min(records, MAX_RECORDS); i++) {
      bits.set(1 + 2 * i, nullValue.test(i));
      bits.set(2 + 2 * i, nullHeader.test(i));
    }
    return new NullMarks(Bytes.wrap(bits.toByteArray()));
  }

  /**
   * Whether any of so many shared records differ, if the first of {@code later} is at that index.
   */
  boolean differFrom(NullMarks later, long index, long shared) {
    long compared = Math.min(shared, MAX_RECORDS - index);
    return compared > 0
        && bits.length() > 0
        && later.bits.length() > 0
        && !slice((int) index, (int) compared).equals(later.slice(0, (int) compared));
  }

  private BitSet slice(int index, int records) {
    return BitSet.valueOf(bits.buffer()).get(1 + 2 * index, 1 + 2 * (index + records));
  }
}

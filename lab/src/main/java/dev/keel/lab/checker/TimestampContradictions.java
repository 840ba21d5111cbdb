package dev.keel.lab.checker;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where one topic's timestamps show that a clock was wrong: a record was known to be stored before
 * another was sent, and yet has a far higher timestamp. It needs no knowledge of the true time.
 * Without a clock fault to explain it, such a pair excuses nothing.
 */
final class TimestampContradictions {
  /**
   * Right clocks differ by far less, and Keel distrusts only a timestamp that is twice as far
   * ahead.
   */
  private static final long MARGIN_MILLIS = 5_000;

  /** For each time of sending, the lowest timestamp among the records sent then or later. */
  private final NavigableMap<Long, Long> lowestFrom = new TreeMap<>();

  private final long firstWrongClockNanos;
  private final boolean twoWrongClocks;
  private long firstContradictedNanos = Long.MAX_VALUE;

  TimestampContradictions(
      List<SentRecord> records, long firstWrongClockNanos, boolean twoWrongClocks) {
    this.firstWrongClockNanos = firstWrongClockNanos;
    this.twoWrongClocks = twoWrongClocks;
    List<SentRecord> latestFirst =
        records.stream()
            .filter(record -> record.timestampMillis().isPresent())
            .sorted(Comparator.comparingLong(SentRecord::offeredNanos).reversed())
            .toList();
    long lowest = Long.MAX_VALUE;
    for (SentRecord record : latestFirst) {
      long timestamp = record.timestampMillis().getAsLong();
      lowest = Math.min(lowest, timestamp);
      lowestFrom.put(record.offeredNanos(), lowest);
      if (isFollowedByOneBefore(record, timestamp)) {
        firstContradictedNanos = record.offeredNanos();
      }
    }
  }

  /**
   * Whether a later record's timestamp shows that this one was sent well before a time, whatever
   * its own says. A record that was stored before any clock went wrong has a right timestamp, and
   * only a majority of wrong clocks, by dating its segment too early, can hide it.
   */
  boolean showsSentBefore(SentRecord record, long millis) {
    return (firstWrongClockNanos <= record.knownNanos() || twoWrongClocks)
        && isFollowedByOneBefore(record, millis);
  }

  private boolean isFollowedByOneBefore(SentRecord record, long millis) {
    Map.Entry<Long, Long> later = lowestFrom.higherEntry(record.knownNanos());
    return later != null && later.getValue() + MARGIN_MILLIS < millis;
  }

  /**
   * Whether a record with a contradicted timestamp may lie before this one. A search by time may
   * stop there.
   */
  boolean mayPrecede(SentRecord record) {
    return Math.max(firstContradictedNanos, firstWrongClockNanos) < record.knownNanos();
  }
}

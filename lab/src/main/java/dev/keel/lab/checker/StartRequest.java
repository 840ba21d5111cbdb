package dev.keel.lab.checker;

import dev.keel.lab.checker.rules.RecordOutcome;
import java.util.Optional;

/**
 * A request to begin a topic, which Keel resolved at some moment between two times. Each key then
 * begins at its first record that is stamped {@code fromMillis} or later, or else at its end. So
 * the earliest record and the latest are the two extremes of starting from a time.
 */
record StartRequest(long fromMillis, long askedNanos, long resolvedNanos) {
  /** How a first record fails to fit. */
  record Mismatch(Promise promise, String evidence) {}

  /** None for a cursor, whose meaning lies in the trace of whoever was given it. */
  static Optional<StartRequest> of(ReadStart beginning, long askedNanos, long resolvedNanos) {
    Optional<Long> fromMillis =
        switch (beginning) {
          case ReadStart.Earliest earliest -> Optional.of(Long.MIN_VALUE);
          case ReadStart.Latest latest -> Optional.of(Long.MAX_VALUE);
          case ReadStart.Time(long millis) -> Optional.of(millis);
          case ReadStart.Saved saved -> Optional.empty();
          case ReadStart.Committed committed -> Optional.empty();
        };
    return fromMillis.map(millis -> new StartRequest(millis, askedNanos, resolvedNanos));
  }

  boolean isEarliest() {
    return fromMillis == Long.MIN_VALUE;
  }

  boolean isLatest() {
    return fromMillis == Long.MAX_VALUE;
  }

  /** Whether the reading may begin beyond this record, although it is kept. */
  boolean mayPass(SentRecord record) {
    return !isEarliest() && record.offeredNanos() <= resolvedNanos && record.mayPredate(fromMillis);
  }

  /** Whether it may begin beyond all of a key's records up to a position. */
  boolean mayPassAll(ObservedLog log, int position) {
    return log.stored().subList(0, position).stream().allMatch(this::mayPass);
  }

  /** Why a key cannot begin with this record, if it cannot. */
  Optional<Mismatch> mismatch(ObservedLog log, SentRecord first) {
    boolean wasAcknowledged =
        first.isStored()
            ? first.position() < log.acknowledgedBefore(askedNanos)
            : first.acknowledgedNanos() < askedNanos;
    if (wasAcknowledged
        && (isLatest() || !log.contradictions().mayPrecede(first))
        && first.timestampMillis().orElse(Long.MAX_VALUE - 1) < fromMillis) {
      return mismatch(Promise.NO_WRONG_ANSWERS, first, "which lies before its start");
    }
    return first.position() == RecordOutcome.NOT_STORED || mayPassAll(log, first.position())
        ? Optional.empty()
        : mismatch(Promise.NO_GAPS, first, "beyond a record that it was due");
  }

  private static Optional<Mismatch> mismatch(Promise promise, SentRecord first, String why) {
    return Optional.of(
        new Mismatch(
            promise,
            "began with %s, stamped %s, %s".formatted(first, first.timestampMillis(), why)));
  }
}

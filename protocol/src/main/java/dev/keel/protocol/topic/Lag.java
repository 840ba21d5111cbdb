package dev.keel.protocol.topic;

/**
 * Consumer lag: how far a cursor is behind the end of a topic.
 *
 * @param records those ahead of the cursor, with any that have expired unread. It is never 0 for a
 *     cursor that is stopped
 * @param millis the age of the oldest of them
 * @param estimated the cursor is stopped; or a range is offline, and was measured by its surviving
 *     copy, if it has one; or the cursor has passed many records for only some of their segment's
 *     keys, and those were sampled
 * @param stopped records ahead of the cursor are missing, or may be, so that reading from it fails
 * @param oldestPosition that of the oldest record that can be read, or 0. It stays the same for as
 *     long as nobody commits that record
 */
public record Lag(
    long records, long millis, boolean estimated, boolean stopped, long oldestPosition) {
  public static final Lag NONE = new Lag(0, 0, false, false, 0);

  public Lag {
    records = stopped ? Math.max(1, records) : records;
  }

  public Lag plus(Lag other) {
    return new Lag(
        records + other.records,
        Math.max(millis, other.millis),
        estimated || other.estimated,
        stopped || other.stopped,
        other.millis > millis ? other.oldestPosition : oldestPosition);
  }

  /** This lag, for a cursor that is stopped at missing records: about so many, of that age. */
  public Lag stoppedAt(long missing, long missingMillis) {
    return new Lag(records + missing, Math.max(millis, missingMillis), true, true, oldestPosition);
  }

  public Lag asEstimate() {
    return new Lag(records, millis, true, stopped, oldestPosition);
  }
}

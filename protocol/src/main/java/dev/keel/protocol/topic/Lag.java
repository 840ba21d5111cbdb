package dev.keel.protocol.topic;

/**
 * Consumer lag: how far a cursor is behind the end of a topic.
 *
 * @param records exact, unless it is estimated
 * @param millis the age of the oldest record ahead of it
 * @param estimated a range is offline, and was measured by its surviving copy, if it has one; or
 *     the search for the cursor's next record has yet to end; or the cursor has passed some records
 *     for only some of their segment's keys
 */
public record Lag(long records, long millis, boolean estimated) {
  public static final Lag NONE = new Lag(0, 0, false);

  public Lag plus(Lag other) {
    return new Lag(
        records + other.records, Math.max(millis, other.millis), estimated || other.estimated);
  }
}

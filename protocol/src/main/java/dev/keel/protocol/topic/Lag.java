package dev.keel.protocol.topic;

/**
 * Consumer lag: how far a cursor is behind the end of a topic.
 *
 * @param records exact, except for history that the cursor has passed for only some of its keys
 * @param millis the age of the oldest record ahead of it
 * @param estimated a range is offline, and was measured by its surviving copy, if it has one
 */
public record Lag(long records, long millis, boolean estimated) {
  public static final Lag NONE = new Lag(0, 0, false);

  public Lag plus(Lag other) {
    return new Lag(
        records + other.records, Math.max(millis, other.millis), estimated || other.estimated);
  }
}

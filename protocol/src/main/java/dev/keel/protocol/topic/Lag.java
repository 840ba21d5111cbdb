package dev.keel.protocol.topic;

/**
 * Consumer lag: how far a cursor is behind the end of a topic.
 *
 * @param records exact, except for history that the cursor has passed for only some of its keys
 * @param millis the age of the oldest record ahead of it
 */
public record Lag(long records, long millis) {
  public static final Lag NONE = new Lag(0, 0);

  public Lag plus(Lag other) {
    return new Lag(records + other.records, Math.max(millis, other.millis));
  }
}

package dev.keel.broker.liveness.health;

import java.time.Duration;

/**
 * What the data loop says of itself, several times a second.
 *
 * @param writing whether it is the writer of any open segment
 */
public record DataLoopStatus(boolean writing, boolean full, Duration flushDelay) {
  public static final Duration PERIOD = Duration.ofMillis(200);

  static final DataLoopStatus NONE = new DataLoopStatus(false, false, Duration.ZERO);
}

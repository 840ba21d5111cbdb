package dev.keel.broker.liveness.health;

import java.time.Duration;

/**
 * The data loop's report to the {@link HealthMonitor}, sent several times a second.
 *
 * @param writing whether it is the writer of any open segment
 */
public record DataLoopStatus(
    boolean writing,
    boolean full,
    boolean fullForMetadata,
    Duration flushDelay,
    boolean networkSlow,
    int writeLoad) {
  public static final Duration PERIOD = Duration.ofMillis(200);

  static final DataLoopStatus NONE =
      new DataLoopStatus(false, false, false, Duration.ZERO, false, 0);
}

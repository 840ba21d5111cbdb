package dev.keel.broker.liveness.health;

import dev.keel.protocol.cluster.BrokerCondition;
import dev.keel.protocol.cluster.SealSpace;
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
    SealSpace sealSpace,
    Duration flushDelay,
    boolean networkSlow,
    int writeLoad) {
  public static final Duration PERIOD = Duration.ofMillis(200);

  /** What is assumed until the first report. */
  static DataLoopStatus atStart(BrokerCondition first) {
    return new DataLoopStatus(
        false, first.full(), first.fullForMetadata(), first.sealSpace(), Duration.ZERO, false, 0);
  }
}

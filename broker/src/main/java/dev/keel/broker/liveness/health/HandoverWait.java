package dev.keel.broker.liveness.health;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits, with a timeout, until a stopping broker's segments and vnodes have moved to other brokers.
 */
final class HandoverWait {
  private static final Logger LOG = LoggerFactory.getLogger(HandoverWait.class);

  /** Work that has not moved by then fails over, as after a crash. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(10);

  private final Runnable mayStop;
  private long ticksLeft;

  HandoverWait(Duration tick, Runnable mayStop) {
    this.mayStop = mayStop;
    this.ticksLeft = HANDOVER_TIMEOUT.dividedBy(tick);
  }

  void tick(@Nullable HandoverProgress handoverProgress, DataLoopStatus data) {
    if (ticksLeft == 0) {
      return;
    }
    if (handoverProgress == null
        || !handoverProgress.canBeTakenOver()
        || !(handoverProgress.leadsAnything() || data.writing())) {
      ticksLeft = 0;
      mayStop.run();
    } else if (--ticksLeft == 0) {
      LOG.warn(
          "Some of this broker's work was not taken over in time, and will fail over instead.");
      mayStop.run();
    }
  }
}

package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.cluster.traffic.RandomChoices;
import java.time.Duration;

/** How long a nemesis keeps its faults up, and whether it lets them overlap. */
public enum FaultPacing {
  /** Most faults end before anyone has noticed, or just after a failover. */
  SHORT,
  /**
   * Many last until members have timed out, minorities know themselves and brokers are given up.
   */
  LONG,
  /** One broker is lost at a time, with calm in between, so the tightest deadlines apply. */
  ONE_AT_A_TIME;

  Duration drawDuration(RandomChoices random) {
    if (this == ONE_AT_A_TIME) {
      return random.millis(2_000, 13_000);
    }
    if (random.oneIn(this == LONG ? 2 : 10)) {
      return random.millis(3_000, 20_000);
    }
    return random.oneIn(2) ? random.millis(5, 700) : random.millis(600, 3_000);
  }
}

package dev.keel.lab.simulation.faults;

import dev.keel.lab.traffic.Dice;
import java.time.Duration;

/** How long a nemesis keeps its faults up, and whether it lets them overlap. */
public enum Temper {
  /** Most faults end before anyone has noticed, or just after a failover. */
  HASTY,
  /**
   * Many last until members have timed out, minorities know themselves and brokers are given up.
   */
  STUBBORN,
  /** One broker is lost at a time, with calm in between, so the tightest deadlines apply. */
  GENTLE;

  Duration drawDuration(Dice dice) {
    if (this == GENTLE) {
      return dice.millis(2_000, 13_000);
    }
    if (dice.oneIn(this == STUBBORN ? 2 : 10)) {
      return dice.millis(3_000, 20_000);
    }
    return dice.oneIn(2) ? dice.millis(5, 700) : dice.millis(600, 3_000);
  }
}

package dev.keel.runtime.rpc;

import java.time.Duration;

/**
 * How long a link puts up with silence. It is counted in ticks of the listener's own loop, so a
 * process that was itself paused does not blame its peers when it wakes.
 */
public record Patience(Duration tick, int ticksToPing, int ticksToGiveUp) {
  /** A wrong suspicion costs only a seal or an election, so brokers are quick to suspect. */
  public static final Patience BROKER = new Patience(Duration.ofMillis(50), 3, 12);

  /** Clients are many, so they ask for signs of life less often. */
  public static final Patience CLIENT = new Patience(Duration.ofMillis(100), 4, 9);

  /** Early enough that a client which then asks for itself loses no time. */
  int ticksToBeLate() {
    return ticksToGiveUp * 3 / 5;
  }

  long ticksIn(Duration duration) {
    // Every link asks at every tick, and Duration.dividedBy goes through BigDecimal.
    return duration.toNanos() / tick.toNanos();
  }
}

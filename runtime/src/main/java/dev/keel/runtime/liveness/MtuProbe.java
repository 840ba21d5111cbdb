package dev.keel.runtime.liveness;

import dev.keel.common.Bytes;
import java.time.Duration;

/**
 * Pads a broker's greetings, and some of its pings, to a full packet. The answers are padded alike.
 * So a path that drops only large packets (an MTU black hole) falls silent and stays down, as a cut
 * one does. Otherwise its peer would answer every check, and get no work done.
 */
public final class MtuProbe {
  /** With its headers, more than one Ethernet packet holds. */
  public static final Bytes PADDING = Bytes.wrap(new byte[1500]);

  private static final Duration SHORTEST_GAP = Duration.ofMillis(250);

  private final Bytes padding;
  private final long gapTicks;
  private long dueAt;

  /** Clients are many, so they pad only the greeting that follows a silence. */
  public MtuProbe(ConnectionTimeouts timeouts, boolean inBroker) {
    this.padding = inBroker ? PADDING : Bytes.EMPTY;
    this.gapTicks = timeouts.ticksIn(SHORTEST_GAP);
  }

  public boolean isDue(long now) {
    return padding.length() > 0 && now >= dueAt;
  }

  public Bytes padHello(long now) {
    dueAt = now + gapTicks;
    return padding;
  }

  public Bytes padPing(long now) {
    return isDue(now) ? padHello(now) : Bytes.EMPTY;
  }
}

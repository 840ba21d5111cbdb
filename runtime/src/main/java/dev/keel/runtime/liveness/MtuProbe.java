package dev.keel.runtime.liveness;

import dev.keel.common.Bytes;
import java.time.Duration;

/**
 * Pads a broker's greetings, and some of its pings, to a full packet. The answers are padded alike.
 * So a path that drops only large packets (an MTU black hole) falls silent and stays down, as a cut
 * one does. Otherwise its peer would answer every check, and get no work done.
 *
 * <p>On a narrow link the padding itself makes answers late, so late answers make it rarer. A hole
 * makes none late, since nothing passes it.
 */
public final class MtuProbe {
  /** With its headers, more than one Ethernet packet holds. */
  public static final Bytes PADDING = Bytes.wrap(new byte[1500]);

  private static final Duration SHORTEST_GAP = Duration.ofMillis(250);

  /** Once the timeouts have doubled. It doubles with them from there. */
  private static final Duration GAP_IF_LATE = Duration.ofSeconds(2);

  private final ConnectionTimeouts timeouts;
  private final FailureDetector detector;
  private final Bytes padding;
  private long paddedAt;

  /** Clients are many, so they pad only the greeting that follows a silence. */
  public MtuProbe(ConnectionTimeouts timeouts, FailureDetector detector, boolean inBroker) {
    this.timeouts = timeouts;
    this.detector = detector;
    this.padding = inBroker ? PADDING : Bytes.EMPTY;
  }

  public boolean isDue(long now) {
    int doublings = detector.doublings();
    long gapTicks =
        doublings == 0
            ? timeouts.ticksIn(SHORTEST_GAP)
            : timeouts.ticksIn(GAP_IF_LATE) << (doublings - 1);
    return padding.length() > 0 && now - paddedAt >= gapTicks;
  }

  public Bytes padHello(long now) {
    return detector.hasJustGivenUp() ? PADDING : pad(now);
  }

  public Bytes padPing(long now) {
    return isDue(now) ? pad(now) : Bytes.EMPTY;
  }

  /** Gossip paces its own probes, so they go without padding only while answers are late. */
  public Bytes padProbe(long now) {
    return detector.doublings() == 0 ? padding : padPing(now);
  }

  private Bytes pad(long now) {
    paddedAt = now;
    return padding;
  }
}

package dev.keel.runtime.rpc;

import dev.keel.protocol.wire.Frame;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Sends signs of life to the clients that have asked for them, whenever nothing else has gone to
 * one for as long as it would have waited to ping. A ping wakes several threads; signs go out in
 * one turn, for a write each.
 */
final class Vigils {
  private static final Duration TICK = Duration.ofMillis(50);
  static final Duration LONG_GAP = Duration.ofSeconds(9);
  private static final long SHORT_GAP_NANOS =
      Patience.CLIENT
          .tick()
          .multipliedBy(Patience.CLIENT.ticksToPing())
          .minus(TICK.dividedBy(2))
          .toNanos();

  /** One client's. */
  final class Vigil {
    private final Runnable sign;
    private long sentNanos;

    /** Zero while no signs are wanted. */
    private long gapNanos;

    private @Nullable Look next;

    private Vigil(Runnable sign) {
      this.sign = sign;
    }

    void want(Frame.Vigil.Pace pace) {
      gapNanos =
          switch (pace) {
            case NEVER -> 0;
            case SELDOM -> LONG_GAP.toNanos();
            case OFTEN -> SHORT_GAP_NANOS;
          };
      if (gapNanos > 0) {
        keepTicking();
        noteSent();
        sign.run();
        lookAgain();
      }
    }

    void noteSent() {
      sentNanos = nowNanos;
    }

    private void look() {
      next = null;
      if (gapNanos > 0) {
        if (nowNanos - sentNanos >= gapNanos) {
          noteSent();
          sign.run();
        }
        lookAgain();
      }
    }

    private void lookAgain() {
      if (next == null || sentNanos + gapNanos - next.dueNanos() < 0) {
        next = new Look(this, sentNanos + gapNanos);
        queue.add(next);
      }
    }
  }

  private record Look(Vigil vigil, long dueNanos) {}

  private final Loop loop;
  private final Queue<Look> queue =
      new PriorityQueue<>((one, other) -> Long.signum(one.dueNanos() - other.dueNanos()));
  private @Nullable Timer ticker;

  /** As of the last tick. */
  private long nowNanos;

  Vigils(Loop loop) {
    this.loop = loop;
  }

  Vigil of(Runnable sign) {
    return new Vigil(sign);
  }

  private void keepTicking() {
    if (ticker == null) {
      nowNanos = loop.nanoTime();
      ticker = loop.everyAligned(TICK, this::tick);
    }
  }

  private void tick() {
    nowNanos = loop.nanoTime();
    while (!queue.isEmpty() && queue.element().dueNanos() - nowNanos <= 0) {
      Look due = queue.remove();
      if (due.equals(due.vigil().next)) {
        due.vigil().look();
      }
    }
    if (queue.isEmpty() && ticker != null) {
      ticker.cancel();
      ticker = null;
    }
  }
}

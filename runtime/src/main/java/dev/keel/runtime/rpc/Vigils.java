package dev.keel.runtime.rpc;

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
  private static final long GAP_NANOS =
      Patience.CLIENT
          .tick()
          .multipliedBy(Patience.CLIENT.ticksToPing())
          .minus(TICK.dividedBy(2))
          .toNanos();

  /** One client's. */
  final class Vigil {
    private final Runnable sign;
    private long sentNanos;
    private long dueNanos;
    private boolean wanted;
    private boolean queued;

    private Vigil(Runnable sign) {
      this.sign = sign;
    }

    void want(boolean signs) {
      wanted = signs;
      if (wanted && !queued) {
        keepTicking();
        noteSent();
        enqueue(this);
      }
      if (wanted) {
        sign.run();
      }
    }

    void noteSent() {
      sentNanos = nowNanos;
    }
  }

  private final Loop loop;
  private final Queue<Vigil> queue =
      new PriorityQueue<>((one, other) -> Long.signum(one.dueNanos - other.dueNanos));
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
      ticker = loop.inStep(TICK, this::tick);
    }
  }

  private void enqueue(Vigil vigil) {
    vigil.dueNanos = vigil.sentNanos + GAP_NANOS;
    vigil.queued = queue.add(vigil);
  }

  private void tick() {
    nowNanos = loop.nanoTime();
    while (!queue.isEmpty() && queue.element().dueNanos - nowNanos <= 0) {
      Vigil vigil = queue.remove();
      vigil.queued = false;
      if (vigil.wanted) {
        if (nowNanos - vigil.sentNanos >= GAP_NANOS) {
          vigil.noteSent();
          vigil.sign.run();
        }
        enqueue(vigil);
      }
    }
    if (queue.isEmpty() && ticker != null) {
      ticker.cancel();
      ticker = null;
    }
  }
}

package dev.keel.broker.segment;

import dev.keel.runtime.Loop;
import java.time.Duration;

/**
 * Notices that its loop has stood still for so long that an operator may have taken the broker for
 * lost, and revived its ranges. A suspension stops the monotonic clock, and shows only as a step of
 * the time of day. A clock that is set forward is taken for one too.
 */
public final class DataLoopStalls {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration STALL = Duration.ofSeconds(5);

  private final Loop loop;
  private long lastTickNanos;
  private long wallLeadMillis;

  public DataLoopStalls(Loop loop, Runnable onStall) {
    this.loop = loop;
    this.lastTickNanos = loop.nanoTime();
    this.wallLeadMillis = readWallLead();
    loop.every(
        TICK,
        () -> {
          // Read first, so that a stall within this task is seen at the next look.
          long nanos = loop.nanoTime();
          long lead = readWallLead();
          if (hasStalled()) {
            onStall.run();
          }
          lastTickNanos = nanos;
          wallLeadMillis = lead;
        });
  }

  /** True from the end of a stall until {@code onStall} has run. */
  public boolean hasStalled() {
    return loop.nanoTime() - lastTickNanos >= STALL.toNanos()
        || readWallLead() - wallLeadMillis >= STALL.toMillis();
  }

  private long readWallLead() {
    return loop.wallMillis() - loop.monotonicMillis();
  }
}

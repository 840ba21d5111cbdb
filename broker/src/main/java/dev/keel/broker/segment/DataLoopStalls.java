package dev.keel.broker.segment;

import dev.keel.runtime.Loop;
import java.time.Duration;

/**
 * Notices that its loop has stood still for so long that an operator may have taken the broker for
 * lost, and revived its ranges.
 */
public final class DataLoopStalls {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final long STALL_NANOS = Duration.ofSeconds(5).toNanos();

  private final Loop loop;
  private long lastTickNanos;

  public DataLoopStalls(Loop loop, Runnable onStall) {
    this.loop = loop;
    this.lastTickNanos = loop.nanoTime();
    loop.every(
        TICK,
        () -> {
          if (hasStalled()) {
            onStall.run();
          }
          lastTickNanos = loop.nanoTime();
        });
  }

  /** True from the end of a stall until {@code onStall} has run. */
  public boolean hasStalled() {
    return loop.nanoTime() - lastTickNanos >= STALL_NANOS;
  }
}

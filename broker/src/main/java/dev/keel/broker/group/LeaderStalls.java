package dev.keel.broker.group;

import dev.keel.broker.raft.api.Leadership;
import dev.keel.protocol.result.Result;
import dev.keel.raft.core.RaftTimings;
import dev.keel.runtime.Loop;

/**
 * Notices that a leader has stood still for so long that another may have been elected. A heartbeat
 * has no ReadIndex round, so it would otherwise confirm a session that the successor is ending.
 */
final class LeaderStalls {
  private static final long STALL_NANOS = RaftTimings.LEADER_TIMEOUT_MILLIS * 1_000_000;

  private final Loop loop;
  private final Leadership<?, ?> leadership;
  private long runningNanos;
  private long stalls;
  private long stallsSurvived;
  private boolean checking;

  LeaderStalls(Loop loop, Leadership<?, ?> leadership) {
    this.loop = loop;
    this.leadership = leadership;
    this.runningNanos = loop.nanoTime();
  }

  /** Call it at every tick. */
  void noteRunning() {
    long before = runningNanos;
    runningNanos = loop.nanoTime();
    stalls += runningNanos - before > STALL_NANOS ? 1 : 0;
    if (stallsSurvived < stalls && !checking) {
      long checked = stalls;
      checking = true;
      leadership.readIndex(
          result -> {
            checking = false;
            stallsSurvived = result instanceof Result.Ok ? checked : stallsSurvived;
          });
    }
  }

  boolean mayBeDeposed() {
    noteRunning();
    return stallsSurvived < stalls;
  }
}

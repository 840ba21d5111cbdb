package dev.keel.broker.segment;

import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds how long a record that a majority has flushed waits for its slowest replica, before it is
 * acknowledged and streams are told of it: one to two periods. One timer serves all of a broker's
 * segments, and runs only while one waits.
 */
final class AnnouncementTimer {
  private static final long SHORTEST_PERIOD_NANOS = Duration.ofMillis(10).toNanos();
  private static final long LONGEST_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int PERIOD_IN_COMMIT_TIMES = 3;
  private static final int COMMITS_AVERAGED = 32;

  private record Pending(SegmentWriter writer, long position) {}

  private final Loop loop;
  private List<Pending> older = List.of();
  private List<Pending> newer = new ArrayList<>();
  private boolean running;
  private long commitNanos;

  AnnouncementTimer(Loop loop) {
    this.loop = loop;
  }

  void add(SegmentWriter writer, long position) {
    newer.add(new Pending(writer, position));
    if (!running) {
      running = true;
      loop.schedule(period(), this::tick);
    }
  }

  /** Takes in how long a record waited for its faster follower. */
  void noteCommitTime(long nanos) {
    commitNanos += (Math.min(nanos, LONGEST_PERIOD_NANOS) - commitNanos) / COMMITS_AVERAGED;
  }

  /**
   * A record that is announced early must be confirmed by each reader's coordinator, which costs
   * more than its delivery. When every follower is slow the cause is overload, and that would
   * deepen it. So a follower counts as slow only by comparison with the faster.
   */
  private Duration period() {
    return Duration.ofNanos(
        Math.clamp(
            PERIOD_IN_COMMIT_TIMES * commitNanos, SHORTEST_PERIOD_NANOS, LONGEST_PERIOD_NANOS));
  }

  private void tick() {
    List<Pending> overdue = older;
    older = newer;
    newer = new ArrayList<>();
    running = !older.isEmpty();
    if (running) {
      loop.schedule(period(), this::tick);
    }
    for (Pending pending : overdue) {
      if (pending.writer().announced() < pending.position()) {
        pending.writer().stopWaitingFor(pending.position());
      }
    }
  }
}

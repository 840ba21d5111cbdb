package dev.keel.broker.segment;

import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Bounds how long a committed record waits for its slower follower before streams are told of it:
 * one to two periods. One timer serves all of a broker's segments, and runs only while one waits.
 */
final class AnnouncementTimer {
  private static final Duration PERIOD = Duration.ofMillis(10);

  private record Pending(SegmentWriter writer, long position) {}

  private final Loop loop;
  private List<Pending> older = List.of();
  private List<Pending> newer = new ArrayList<>();
  private boolean running;

  AnnouncementTimer(Loop loop) {
    this.loop = loop;
  }

  void add(SegmentWriter writer, long position) {
    newer.add(new Pending(writer, position));
    if (!running) {
      running = true;
      loop.schedule(PERIOD, this::tick);
    }
  }

  private void tick() {
    List<Pending> overdue = older;
    older = newer;
    newer = new ArrayList<>();
    running = !older.isEmpty();
    if (running) {
      loop.schedule(PERIOD, this::tick);
    }
    for (Pending pending : overdue) {
      if (!pending.writer().isClosed() && pending.writer().announced() < pending.position()) {
        pending.writer().announce(pending.position());
      }
    }
  }
}

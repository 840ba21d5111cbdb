package dev.keel.runtime.real;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Loops that do nothing but read and write clients' sockets. With many small streams, those system
 * calls are a third of all a broker's work, and would otherwise fall to its busiest loop.
 */
final class Porters {
  private static final int CORES_FOR_EACH = 8;
  private static final int MOST = 2;

  private final List<RealLoop> loops;
  private int next;

  Porters(RealHost host) {
    int count = Math.clamp(Runtime.getRuntime().availableProcessors() / CORES_FOR_EACH, 1, MOST);
    this.loops = IntStream.range(0, count).mapToObj(i -> host.newPorter("porter-" + i)).toList();
  }

  /** Only the listener's loop may call this. */
  RealLoop next() {
    next = (next + 1) % loops.size();
    return loops.get(next);
  }
}

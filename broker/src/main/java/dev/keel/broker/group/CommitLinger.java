package dev.keel.broker.group;

import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Delays a broker's cursor commits briefly, so that many share a ReadIndex round, a Raft entry and
 * an fsync.
 *
 * <p>A commit waits at most a thirty-second of the time since the member's last commit, so a member
 * that commits every batch and waits for the reply is not delayed at all. Nor is any commit on a
 * quiet broker, where no other would join it. Waits end on whole multiples of their length, which
 * is a power of two, so the shorter end together with the longer.
 */
public final class CommitLinger {
  private static final long MIN_LINGER_NANOS = 1 << 20;
  private static final long MAX_LINGER_NANOS = 1 << 25;
  private static final int INTERVAL_DIVISOR = 32;

  /** More than this would make for long turns, and gain next to nothing. */
  private static final int MAX_HELD = 512;

  private final Loop loop;
  private final NavigableMap<Long, List<Runnable>> byPeriod = new TreeMap<>();
  private long lastArrivalNanos;

  public CommitLinger(Loop loop) {
    this.loop = loop;
    this.lastArrivalNanos = loop.nanoTime() - MAX_LINGER_NANOS;
  }

  /** Runs {@code commit} now or soon. */
  void admit(long nanosSinceMembersLast, Runnable commit) {
    long now = loop.nanoTime();
    long period =
        Long.highestOneBit(Math.min(nanosSinceMembersLast / INTERVAL_DIVISOR, MAX_LINGER_NANOS));
    boolean quiet = now - lastArrivalNanos >= period;
    lastArrivalNanos = now;
    if (quiet || period < MIN_LINGER_NANOS) {
      commit.run();
      return;
    }
    List<Runnable> held = byPeriod.computeIfAbsent(period, unused -> new ArrayList<>());
    held.add(commit);
    if (held.size() == 1) {
      loop.schedule(Duration.ofNanos(period - Math.floorMod(now, period)), () -> release(period));
    } else if (held.size() == MAX_HELD) {
      release(period);
    }
  }

  /** Runs all the delayed commits now. */
  void release() {
    release(MAX_LINGER_NANOS);
  }

  private void release(long longestPeriod) {
    while (!byPeriod.isEmpty() && byPeriod.firstKey() <= longestPeriod) {
      byPeriod.pollFirstEntry().getValue().forEach(Runnable::run);
    }
  }
}

package dev.keel.broker.group;

import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds commits for a moment, so that many share a round, an entry and a flush.
 *
 * <p>A member gives up at most a sixty-fourth of the time since its last commit, so one that
 * commits every batch and waits for the answer is not held at all. Nor is anyone on a quiet vnode,
 * where no company would come. Waits end on whole multiples of their length, so all the vnodes of a
 * broker go together, and share their writes too.
 */
final class Pacer {
  private static final long SHORTEST_NANOS = 1 << 20;
  private static final long LONGEST_NANOS = 1 << 24;
  private static final int SHARE = 64;
  private static final int MAX_HELD = 256;

  private final Loop loop;
  private List<Runnable> held = new ArrayList<>();
  private @Nullable Timer timer;
  private long dueNanos;
  private long lastArrivalNanos;

  Pacer(Loop loop) {
    this.loop = loop;
    this.lastArrivalNanos = loop.nanoTime() - LONGEST_NANOS;
  }

  /** Runs {@code commit} soon, after those that came before it. */
  void admit(long nanosSinceMembersLast, Runnable commit) {
    long now = loop.nanoTime();
    long period = Long.highestOneBit(Math.min(nanosSinceMembersLast / SHARE, LONGEST_NANOS));
    boolean quiet = now - lastArrivalNanos >= LONGEST_NANOS;
    lastArrivalNanos = now;
    held.add(commit);
    if (quiet || period < SHORTEST_NANOS || held.size() == MAX_HELD) {
      release();
      return;
    }
    long waitNanos = period - Math.floorMod(now, period);
    if (timer == null || now + waitNanos - dueNanos < 0) {
      cancelTimer();
      dueNanos = now + waitNanos;
      timer = loop.schedule(Duration.ofNanos(waitNanos), this::release);
    }
  }

  /** Lets go now of all that are held. */
  void release() {
    cancelTimer();
    List<Runnable> due = held;
    held = new ArrayList<>();
    due.forEach(Runnable::run);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}

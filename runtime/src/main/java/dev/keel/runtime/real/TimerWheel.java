package dev.keel.runtime.real;

import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A loop's long timers, of which there may be tens of thousands, nearly all to be cancelled. Those
 * that fall due within a few milliseconds of each other share a page, and the loop's own timer is
 * set only for the next page. So setting or cancelling one costs the same however many there are.
 */
final class TimerWheel {
  static final long SHORTEST_NANOS = Duration.ofMillis(200).toNanos();

  private static final long LONGEST_NANOS = Long.MAX_VALUE / 2;

  /** A page covers two to this power of nanoseconds, which is about two milliseconds. */
  private static final int PAGE_BITS = 21;

  /** They are used in rotation. The few timers beyond these 17 s are left to the loop. */
  private static final int PAGES = 1 << 13;

  private static final long NO_PAGE = Long.MAX_VALUE;

  /** A link in a page's ring. */
  private final class Entry implements Timer {
    final int slot;
    final Runnable task;
    Entry previous = this;
    Entry next = this;

    Entry(int slot, Runnable task) {
      this.slot = slot;
      this.task = task;
      Entry first = firsts[slot];
      if (first == null) {
        setFirst(slot, this);
      } else {
        previous = first.previous;
        next = first;
        previous.next = this;
        first.previous = this;
      }
    }

    @Override
    public void cancel() {
      if (equals(firsts[slot])) {
        setFirst(slot, equals(next) ? null : next);
      }
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
    }
  }

  private final RealLoop loop;
  private final @Nullable Entry[] firsts = new Entry[PAGES];
  private final BitSet used = new BitSet(PAGES);
  private long nextPage = NO_PAGE;
  private Timer turning = () -> {};

  TimerWheel(RealLoop loop) {
    this.loop = loop;
  }

  Timer schedule(long delayNanos, Runnable task) {
    long now = loop.nanoTime();
    long nanos = Math.min(delayNanos, LONGEST_NANOS);
    long page = ((now + nanos) >> PAGE_BITS) + 1;
    if (page - Math.min(nextPage, now >> PAGE_BITS) >= PAGES) {
      return loop.scheduleExactly(nanos, task);
    }
    if (page < nextPage) {
      turning.cancel();
      nextPage = page;
      awaitNextPage();
    }
    return new Entry(slotOf(page), task);
  }

  private void turn() {
    for (long today = loop.nanoTime() >> PAGE_BITS; nextPage <= today; ) {
      int slot = slotOf(nextPage);
      for (Entry first = firsts[slot]; first != null; first = firsts[slot]) {
        first.cancel();
        loop.run(first.task);
      }
      int later = used.nextSetBit(slot);
      int next = later >= 0 ? later : used.nextSetBit(0);
      nextPage = next < 0 ? NO_PAGE : nextPage + slotOf(next - slot);
    }
    if (nextPage != NO_PAGE) {
      awaitNextPage();
    }
  }

  private void awaitNextPage() {
    turning = loop.scheduleExactly((nextPage << PAGE_BITS) - loop.nanoTime(), this::turn);
  }

  private void setFirst(int slot, @Nullable Entry first) {
    firsts[slot] = first;
    used.set(slot, first != null);
  }

  private static int slotOf(long page) {
    return (int) page & (PAGES - 1);
  }
}

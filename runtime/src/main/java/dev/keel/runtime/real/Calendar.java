package dev.keel.runtime.real;

import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * A loop's long timers, of which there may be tens of thousands, nearly all to be cancelled. Those
 * that fall due within a few milliseconds of each other share one of the loop's own, so setting or
 * cancelling one costs the same however many there are.
 */
final class Calendar {
  static final long SHORTEST_NANOS = Duration.ofMillis(200).toNanos();

  private static final long LONGEST_NANOS = Long.MAX_VALUE / 2;

  /** A page covers two to this power of nanoseconds, which is about two milliseconds. */
  private static final int PAGE_BITS = 21;

  /** A link in a page's ring. */
  private final class Entry implements Timer {
    final Page page;
    final Runnable task;
    Entry previous = this;
    Entry next = this;

    Entry(Page page, Runnable task) {
      this.page = page;
      this.task = task;
    }

    @Override
    public void cancel() {
      if (!next.equals(this)) {
        unlink();
        if (page.isEmpty() && pages.remove(page.number, page)) {
          page.timer.cancel();
        }
      }
    }

    void unlink() {
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
    }
  }

  private final class Page {
    final long number;
    final Entry ring = new Entry(this, () -> {});
    final Timer timer;

    Page(long number) {
      this.number = number;
      this.timer = loop.scheduleExactly((number << PAGE_BITS) - loop.nanoTime(), this::turn);
    }

    boolean isEmpty() {
      return ring.next.equals(ring);
    }

    Entry add(Runnable task) {
      Entry entry = new Entry(this, task);
      entry.previous = ring.previous;
      entry.next = ring;
      ring.previous.next = entry;
      ring.previous = entry;
      return entry;
    }

    private void turn() {
      pages.remove(number);
      while (!isEmpty()) {
        Entry first = ring.next;
        first.unlink();
        loop.run(first.task);
      }
    }
  }

  private final RealLoop loop;
  private final Map<Long, Page> pages = new HashMap<>();

  Calendar(RealLoop loop) {
    this.loop = loop;
  }

  Timer schedule(long delayNanos, Runnable task) {
    long number = ((loop.nanoTime() + Math.min(delayNanos, LONGEST_NANOS)) >> PAGE_BITS) + 1;
    return pages.computeIfAbsent(number, Page::new).add(task);
  }
}

package dev.keel.runtime.real;

import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A timing wheel for a loop's long timers, of which there may be tens of thousands, nearly all to
 * be cancelled. Those that fall due within a few milliseconds of each other share a tick, and the
 * loop's own timer is set only for the next tick. So setting or cancelling one costs the same
 * however many there are.
 */
final class TimerWheel {
  static final long SHORTEST_NANOS = Duration.ofMillis(200).toNanos();

  private static final long LONGEST_NANOS = Long.MAX_VALUE / 2;

  /** A tick covers two to this power of nanoseconds, which is about two milliseconds. */
  private static final int TICK_BITS = 21;

  /** The slots are used in rotation. The few timers beyond these 17 s are left to the loop. */
  private static final int SLOTS = 1 << 13;

  private static final long NO_TICK = Long.MAX_VALUE;

  /** A node in one slot's circular list. */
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
  private final @Nullable Entry[] firsts = new Entry[SLOTS];
  private final BitSet used = new BitSet(SLOTS);
  private long nextTick = NO_TICK;
  private Timer tickTimer = () -> {};

  TimerWheel(RealLoop loop) {
    this.loop = loop;
  }

  Timer schedule(long delayNanos, Runnable task) {
    long now = loop.nanoTime();
    long nanos = Math.min(delayNanos, LONGEST_NANOS);
    long tick = ((now + nanos) >> TICK_BITS) + 1;
    if (tick - Math.min(nextTick, now >> TICK_BITS) >= SLOTS) {
      return loop.scheduleExactly(nanos, task);
    }
    if (tick < nextTick) {
      tickTimer.cancel();
      nextTick = tick;
      awaitNextTick();
    }
    return new Entry(slotOf(tick), task);
  }

  private void advance() {
    for (long currentTick = loop.nanoTime() >> TICK_BITS; nextTick <= currentTick; ) {
      int slot = slotOf(nextTick);
      for (Entry first = firsts[slot]; first != null; first = firsts[slot]) {
        first.cancel();
        loop.run(first.task);
      }
      int later = used.nextSetBit(slot);
      int next = later >= 0 ? later : used.nextSetBit(0);
      nextTick = next < 0 ? NO_TICK : nextTick + slotOf(next - slot);
    }
    if (nextTick != NO_TICK) {
      awaitNextTick();
    }
  }

  private void awaitNextTick() {
    tickTimer = loop.scheduleExactly((nextTick << TICK_BITS) - loop.nanoTime(), this::advance);
  }

  private void setFirst(int slot, @Nullable Entry first) {
    firsts[slot] = first;
    used.set(slot, first != null);
  }

  private static int slotOf(long tick) {
    return (int) tick & (SLOTS - 1);
  }
}

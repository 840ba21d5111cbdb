package dev.keel.microraft.fuzz;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Simulated time, and what is to happen in it. */
final class Agenda extends Clock {
  private record Event(long dueMillis, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return dueMillis != other.dueMillis
          ? Long.compare(dueMillis, other.dueMillis)
          : Long.compare(order, other.order);
    }
  }

  private final Queue<Event> events = new PriorityQueue<>();
  private long nowMillis = Duration.ofDays(1).toMillis();
  private long planned;

  void after(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, planned++, action));
  }

  /** Lets time pass, stopping early if {@code done} comes true. */
  void run(long millis, BooleanSupplier done) {
    long endMillis = nowMillis + millis;
    while (!events.isEmpty() && events.element().dueMillis() <= endMillis && !done.getAsBoolean()) {
      Event event = events.remove();
      nowMillis = event.dueMillis();
      event.action().run();
    }
    nowMillis = endMillis;
  }

  @Override
  public long millis() {
    return nowMillis;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(nowMillis);
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    throw new UnsupportedOperationException("This clock tells no time of day.");
  }
}

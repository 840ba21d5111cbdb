package dev.keel.raft.fuzz;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Simulated time, and what is to happen in it. */
final class Agenda {
  private record Event(long dueMillis, long order, Runnable action) {}

  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::dueMillis).thenComparingLong(Event::order));
  private long nowMillis;
  private long planned;

  long millis() {
    return nowMillis;
  }

  void after(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, planned++, action));
  }

  void run(long millis) {
    long endMillis = nowMillis + millis;
    while (!events.isEmpty() && events.element().dueMillis() <= endMillis) {
      Event event = events.remove();
      nowMillis = event.dueMillis();
      event.action().run();
    }
    nowMillis = endMillis;
  }
}

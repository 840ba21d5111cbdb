package dev.keel.broker.raft.context;

import dev.keel.runtime.Loop;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The clock and the timers of every group on a host, on one timer of the loop.
 *
 * <p>It leaves out time for which the loop was stalled. A broker that wakes from a long collection
 * has heard nothing because it was not listening, and must read its sockets before it blames
 * anyone. Timers fire together on a tick, and all groups' heartbeats on the same one, so that they
 * share one write to each peer.
 */
public final class PauseExcludingClock extends Clock {
  private static final Duration TICK = Duration.ofMillis(20);

  /** Long enough that a loop which is merely busy still sends a heartbeat on every tick. */
  private static final long LONGEST_STEP_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RaftTimings.HEARTBEAT_MILLIS);

  private record Alarm(long dueMillis, long order, Runnable task) {}

  private final Loop loop;
  private final Queue<Alarm> alarms =
      new PriorityQueue<>(
          Comparator.comparingLong(Alarm::dueMillis).thenComparingLong(Alarm::order));
  private long alarmsSet;
  private long lastTickNanos;

  /** MicroRaft takes zero for "never heard", so that must be long ago from the start. */
  private long awakeNanos = Duration.ofDays(1).toNanos();

  public PauseExcludingClock(Loop loop) {
    this.loop = loop;
    this.lastTickNanos = loop.nanoTime();
    loop.every(TICK, this::tick);
  }

  public void schedule(long delayMillis, Runnable task) {
    long dueMillis = millis() + Math.max(1, delayMillis);
    if (delayMillis == RaftTimings.HEARTBEAT_MILLIS) {
      dueMillis -= dueMillis % RaftTimings.HEARTBEAT_MILLIS;
    }
    alarms.add(new Alarm(dueMillis, alarmsSet++, task));
  }

  private void tick() {
    long nowNanos = loop.nanoTime();
    awakeNanos += Math.min(nowNanos - lastTickNanos, LONGEST_STEP_NANOS);
    lastTickNanos = nowNanos;
    while (!alarms.isEmpty() && alarms.element().dueMillis() <= millis()) {
      alarms.remove().task().run();
    }
  }

  @Override
  public long millis() {
    return TimeUnit.NANOSECONDS.toMillis(awakeNanos);
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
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

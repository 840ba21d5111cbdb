package dev.keel.broker.raft.context;

import dev.keel.broker.limits.RaftTimings;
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
import java.util.function.IntSupplier;

/**
 * The clock and the timers of all Raft groups on a broker, driven by one timer of the loop.
 *
 * <p>It excludes time for which the loop was stalled. After a long GC pause, a broker has missed
 * heartbeats only because it was not listening, and must read its sockets before it suspects a
 * leader. Timers fire together on a tick, and all groups' heartbeats on the same one, so that they
 * share one write to each peer.
 */
public final class PauseExcludingClock {
  private static final Duration TICK = Duration.ofMillis(20);

  /** Long enough that a loop which is merely busy still sends a heartbeat on every tick. */
  private static final long MAX_STEP_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RaftTimings.HEARTBEAT_MILLIS);

  private record ScheduledTask(long dueMillis, long order, Object owner, Runnable task) {}

  private final Loop loop;
  private final Queue<ScheduledTask> scheduled =
      new PriorityQueue<>(
          Comparator.comparingLong(ScheduledTask::dueMillis)
              .thenComparingLong(ScheduledTask::order));
  private final IntSupplier timeoutDoublings;
  private final TimeoutClock timeoutClock = new TimeoutClock();
  private long scheduledCount;
  private long lastTickNanos;

  /** MicroRaft takes zero for "never heard", so that must be long ago from the start. */
  private long runningNanos = Duration.ofDays(1).toNanos();

  private long timeoutNanos = runningNanos;

  public PauseExcludingClock(Loop loop, IntSupplier timeoutDoublings) {
    this.timeoutDoublings = timeoutDoublings;
    this.loop = loop;
    this.lastTickNanos = loop.nanoTime();
    loop.every(TICK, this::tick);
  }

  public void schedule(Object owner, long delayMillis, Runnable task) {
    long dueMillis = millis() + Math.max(1, delayMillis);
    if (delayMillis == RaftTimings.HEARTBEAT_MILLIS) {
      dueMillis -= dueMillis % RaftTimings.HEARTBEAT_MILLIS;
    }
    scheduled.add(new ScheduledTask(dueMillis, scheduledCount++, owner, task));
  }

  public void cancelAll(Object owner) {
    scheduled.removeIf(each -> each.owner().equals(owner));
  }

  private void tick() {
    long nowNanos = loop.nanoTime();
    long stepNanos = Math.min(nowNanos - lastTickNanos, MAX_STEP_NANOS);
    runningNanos += stepNanos;
    timeoutNanos += stepNanos >> timeoutDoublings.getAsInt();
    lastTickNanos = nowNanos;
    while (!scheduled.isEmpty() && scheduled.element().dueMillis() <= millis()) {
      scheduled.remove().task().run();
    }
  }

  public long millis() {
    return TimeUnit.NANOSECONDS.toMillis(runningNanos);
  }

  /**
   * Measures a peer's silence. It runs slower while many peers answer late, but heartbeats do not.
   */
  public Clock timeoutClock() {
    return timeoutClock;
  }

  private final class TimeoutClock extends Clock {
    @Override
    public long millis() {
      return TimeUnit.NANOSECONDS.toMillis(timeoutNanos);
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
}

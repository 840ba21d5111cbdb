package dev.keel.broker.raft.context;

import dev.keel.raft.core.RaftTime;
import dev.keel.raft.core.RaftTimings;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * The clock of all Raft groups on a broker.
 *
 * <p>It excludes time for which the loop was stalled. After a long GC pause, a broker has missed
 * heartbeats only because it was not listening, and must read its sockets before it suspects a
 * leader.
 */
public final class PauseExcludingClock {
  public static final Duration TICK = Duration.ofMillis(20);

  /** Long enough that a loop which is merely busy still sends a heartbeat on every tick. */
  private static final long MAX_STEP_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RaftTimings.HEARTBEAT_MILLIS);

  private final Loop loop;
  private final IntSupplier timeoutDoublings;
  private long lastTickNanos;
  private long runningNanos;

  /** It runs slower while many peers answer late, but heartbeats do not. */
  private long silenceNanos;

  public PauseExcludingClock(Loop loop, IntSupplier timeoutDoublings) {
    this.timeoutDoublings = timeoutDoublings;
    this.loop = loop;
    this.lastTickNanos = loop.nanoTime();
  }

  /** The clock moves only by this, which is due at every {@link #TICK}. */
  public void tick() {
    long nowNanos = loop.nanoTime();
    long stepNanos = Math.min(nowNanos - lastTickNanos, MAX_STEP_NANOS);
    runningNanos += stepNanos;
    silenceNanos += stepNanos >> timeoutDoublings.getAsInt();
    lastTickNanos = nowNanos;
  }

  public long millis() {
    return TimeUnit.NANOSECONDS.toMillis(runningNanos);
  }

  public RaftTime now() {
    return new RaftTime(millis(), TimeUnit.NANOSECONDS.toMillis(silenceNanos));
  }
}

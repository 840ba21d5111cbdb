package dev.keel.broker.clock;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Placement;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The clock for records' timestamps. It is the broker's own time of day while that agrees with
 * other replicas', and otherwise theirs, carried forward by the monotonic clock. It polls them at
 * most once a second, and only while segments are being opened or written.
 */
public final class TimestampClock {
  /** A timestamp further ahead of the majority's time than this came from a wrong clock. */
  public static final long MAX_LEAD_MILLIS = Duration.ofSeconds(10).toMillis();

  private static final long POLL_INTERVAL_MILLIS = Duration.ofSeconds(1).toMillis();

  /** Both of this broker's clocks may have drifted since a poll that is so old. */
  private static final long STALE_MILLIS = Duration.ofSeconds(5).toMillis();

  /** One segment's silent followers must not hold up the other segments. */
  private static final Duration MAX_WAIT = Duration.ofMillis(50);

  private final Loop loop;
  private final DiskId self;
  private final ConnectionPool peers;
  private final Queue<Runnable> awaitingPoll = new ArrayDeque<>();

  /** Set while tasks wait for a stale comparison to be renewed. */
  private @Nullable Timer waitLimit;

  /** What to add to the monotonic clock to get the majority's time. */
  private long offsetMillis;

  private long lastPollMillis;
  private boolean polling;
  private boolean everPolled;
  private boolean everAgreed;

  public TimestampClock(Loop loop, DiskId self, ConnectionPool peers) {
    this.loop = loop;
    this.self = self;
    this.peers = peers;
  }

  public long nowMillis() {
    long own = loop.wallMillis();
    return isOff(own) ? monotonicMillis() + offsetMillis : own;
  }

  /**
   * Runs {@code next} at once, unless this broker has yet to compare its clock with any other, or
   * has not done so lately, or would correct it by a comparison that is due again. Tasks run in the
   * order in which they came.
   */
  public void whenCompared(Placement placement, Runnable next) {
    long sincePollMillis = monotonicMillis() - lastPollMillis;
    if (!polling && everPolled && isStaleAfter(sincePollMillis)) {
      waitLimit = loop.schedule(MAX_WAIT, this::release);
    }
    if (everPolled && waitLimit == null && awaitingPoll.isEmpty()) {
      next.run();
    } else {
      awaitingPoll.add(next);
    }
    if (!polling && (!everPolled || sincePollMillis >= POLL_INTERVAL_MILLIS)) {
      poll(placement);
    }
  }

  /** A correction goes stale sooner, since the clocks that it came from may have been set right. */
  private boolean isStaleAfter(long sincePollMillis) {
    return sincePollMillis > STALE_MILLIS
        || (sincePollMillis >= POLL_INTERVAL_MILLIS && isOff(loop.wallMillis()));
  }

  private boolean isOff(long ownMillis) {
    long agreed = monotonicMillis() + offsetMillis;
    return everAgreed && Math.abs(ownMillis - agreed) > ClockPoll.CLOSE_MILLIS;
  }

  private void poll(Placement placement) {
    long began = monotonicMillis();
    polling = true;
    lastPollMillis = began;
    ClockPoll.run(
        loop,
        self,
        peers,
        placement.replicas(),
        result -> {
          if (result instanceof Result.Ok<MajorityTime>(var time)) {
            // The clocks were read at some moment between the poll's beginning and now.
            long ended = monotonicMillis();
            offsetMillis =
                Math.clamp(
                    nowMillis() - ended,
                    time.earliestMillis() - ended,
                    time.latestMillis() - began);
            everAgreed = true;
          }
          polling = false;
          everPolled = true;
          release();
        });
  }

  private void release() {
    if (waitLimit != null) {
      waitLimit.cancel();
      waitLimit = null;
    }
    while (!awaitingPoll.isEmpty()) {
      awaitingPoll.remove().run();
    }
  }

  private long monotonicMillis() {
    return Math.floorDiv(loop.nanoTime(), 1_000_000);
  }
}

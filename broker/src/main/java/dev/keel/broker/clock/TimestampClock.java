package dev.keel.broker.clock;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Placement;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The clock for records' timestamps. It is the broker's own time of day while that agrees with
 * other replicas', and otherwise theirs, carried forward by the monotonic clock. It polls them at
 * most once a second, and only while segments are being opened or written.
 */
public final class TimestampClock {
  /** A timestamp further ahead of the majority's time than this came from a wrong clock. */
  public static final long MAX_LEAD_MILLIS = Duration.ofSeconds(10).toMillis();

  private static final long POLL_INTERVAL_MILLIS = Duration.ofSeconds(1).toMillis();

  private final Loop loop;
  private final DiskId self;
  private final ConnectionPool peers;
  private final List<Runnable> awaitingFirstPoll = new ArrayList<>();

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
    long agreed = monotonicMillis() + offsetMillis;
    return everAgreed && Math.abs(own - agreed) > ClockPoll.CLOSE_MILLIS ? agreed : own;
  }

  /** Runs {@code next} at once, unless this broker has yet to compare its clock with any other. */
  public void afterFirstPoll(Placement placement, Runnable next) {
    if (everPolled) {
      next.run();
    } else {
      awaitingFirstPoll.add(next);
    }
    pollIfDue(placement);
  }

  public void pollIfDue(Placement placement) {
    long began = monotonicMillis();
    if (polling || (everPolled && began - lastPollMillis < POLL_INTERVAL_MILLIS)) {
      return;
    }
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
          awaitingFirstPoll.forEach(Runnable::run);
          awaitingFirstPoll.clear();
        });
  }

  private long monotonicMillis() {
    return Math.floorDiv(loop.nanoTime(), 1_000_000);
  }
}

package dev.keel.broker.delivery;

import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the memory and loop time that all of a broker's streams share. Streams at the tail read
 * what is in memory anyway. Lagging streams are served round-robin by connection, so that however
 * many there are they hold little memory, keep the disk's queue short, and leave the loop time for
 * other work. Every second read goes to a stream that is near its segment's end, as after a split,
 * a failover or a burst, which would otherwise wait behind every reader of history. The others also
 * wait for the {@link HistoryThrottle}.
 */
final class DeliveryBudget {
  private static final long MAX_CATCHING_UP_BYTES = 32 << 20;
  private static final long TURN_BYTES = 4 << 20;
  private static final int READ_OVERHEAD_BYTES = 4 << 10;
  private static final long SHARED_BYTES = 128 << 20;
  private static final int MIN_SHARE_BYTES = 64 << 10;
  private static final int MAX_SHARE_BYTES = 4 << 20;

  /** For the positions of all streams. A stream itself counts as some steps. */
  private static final long MAX_STEPS = 12 << 20;

  private static final int STREAM_OVERHEAD_STEPS = 24;

  private static final Duration THROTTLE_POLL = Duration.ofMillis(2);

  private final Loop loop;
  private final HistoryThrottle throttle;
  private final SequencedSet<ConnectionSubscriptions> waiting = new LinkedHashSet<>();
  private final SequencedSet<ConnectionSubscriptions> priority = new LinkedHashSet<>();
  private boolean priorityWentLast;
  private int connections;
  private long steps;
  private long catchingUpBytes;
  private long turnBytes;
  private boolean readsScheduled;
  private boolean throttled;

  DeliveryBudget(Loop loop) {
    this.loop = loop;
    this.throttle = new HistoryThrottle(loop);
  }

  HistoryThrottle throttle() {
    return throttle;
  }

  void addConnections(int change) {
    connections += change;
  }

  /** The bytes that may be in flight to one connection: the more connections, the fewer. */
  int shareBytes() {
    return Math.clamp(SHARED_BYTES / Math.max(1, connections), MIN_SHARE_BYTES, MAX_SHARE_BYTES);
  }

  void addStreams(int change, int stepsEach) {
    steps += (long) change * (STREAM_OVERHEAD_STEPS + stepsEach);
  }

  boolean hasTooManyStreams() {
    return steps >= MAX_STEPS;
  }

  /** Counts the bytes that lagging streams are reading, or holding at the {@link Gate}. */
  void addInFlightBytes(int bytes) {
    catchingUpBytes += bytes;
    scheduleReads();
  }

  /** Charges the bytes that a lagging stream has read to this turn. */
  void chargeRead(int bytes) {
    turnBytes += bytes + READ_OVERHEAD_BYTES;
  }

  void enqueue(ConnectionSubscriptions connection) {
    waiting.add(connection);
    scheduleReads();
  }

  void enqueuePriority(ConnectionSubscriptions connection) {
    priority.add(connection);
    scheduleReads();
  }

  private boolean canServe() {
    return (!priority.isEmpty() || canServeWaiting()) && catchingUpBytes < MAX_CATCHING_UP_BYTES;
  }

  private boolean canServeWaiting() {
    if (waiting.isEmpty()) {
      return false;
    }
    boolean allowed = throttle.allowsRead();
    if (!allowed && !throttled) {
      throttled = true;
      loop.schedule(
          THROTTLE_POLL,
          () -> {
            throttled = false;
            scheduleReads();
          });
    }
    return allowed;
  }

  private void scheduleReads() {
    if (!readsScheduled && canServe()) {
      readsScheduled = true;
      loop.execute(this::serveReads);
    }
  }

  private void serveReads() {
    turnBytes = 0;
    while (canServe() && turnBytes < TURN_BYTES) {
      priorityWentLast = !priority.isEmpty() && (!priorityWentLast || !canServeWaiting());
      if (priorityWentLast) {
        priority.removeFirst().serveNextPriorityRead();
      } else {
        waiting.removeFirst().serveNextRead();
      }
    }
    readsScheduled = false;
    scheduleReads();
  }
}

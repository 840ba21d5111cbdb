package dev.keel.broker.delivery;

import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.Caller;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * One connection's streams. What they hold is bounded together, so a slow client slows only itself.
 */
final class Subscriber {
  private static final int MAX_STREAMS = 200_000;

  /** For the positions of all the streams together. */
  private static final int MAX_STEPS = 1 << 20;

  private static final long MAX_HELD_BYTES = 16 << 20;
  private static final Duration RETRY_WHEN_FULL = Duration.ofMillis(2);

  private final Loop loop;
  private final Caller caller;
  private final Map<Long, Subscription> streams = new LinkedHashMap<>();
  private final SequencedSet<Subscription> stalled = new LinkedHashSet<>();
  private int steps;
  private long heldBytes;
  private boolean retrying;

  Subscriber(Loop loop, Caller caller) {
    this.loop = loop;
    this.caller = caller;
  }

  boolean isFull() {
    return streams.size() >= MAX_STREAMS || steps >= MAX_STEPS;
  }

  @Nullable Subscription get(long stream) {
    return streams.get(stream);
  }

  void add(Subscription subscription) {
    streams.put(subscription.stream(), subscription);
    steps += subscription.steps();
    subscription.start();
  }

  void remove(Subscription subscription) {
    streams.remove(subscription.stream());
    steps -= subscription.steps();
    stalled.remove(subscription);
  }

  void close() {
    List.copyOf(streams.values()).forEach(Subscription::cancel);
  }

  void tell(Notice notice) {
    caller.tell(notice);
  }

  /** Counts bytes that are being read or confirmed. */
  void hold(long bytes) {
    heldBytes += bytes;
  }

  /** Whether the stream may read now. If not, it gets its turn once there is room. */
  boolean hasRoomFor(Subscription subscription) {
    if (hasRoom()) {
      return true;
    }
    stalled.add(subscription);
    retryLater();
    return false;
  }

  /** Lets other work in between two batches of one stream. */
  void resumeSoon(Subscription subscription) {
    loop.execute(subscription::advanced);
  }

  private boolean hasRoom() {
    return heldBytes + caller.backlogBytes() < MAX_HELD_BYTES;
  }

  private void retryLater() {
    if (!retrying && !stalled.isEmpty()) {
      retrying = true;
      loop.schedule(RETRY_WHEN_FULL, this::resumeStalled);
    }
  }

  private void resumeStalled() {
    retrying = false;
    while (!stalled.isEmpty() && hasRoom()) {
      stalled.removeFirst().advanced();
    }
    retryLater();
  }
}

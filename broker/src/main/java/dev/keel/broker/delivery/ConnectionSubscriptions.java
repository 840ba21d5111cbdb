package dev.keel.broker.delivery;

import dev.keel.broker.monitoring.TrafficMetrics;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.Loop;
import dev.keel.runtime.access.ByteQuota;
import dev.keel.runtime.rpc.ServerConnection;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one connection. They share one bound on memory, so backpressure from a slow
 * client slows only that client.
 */
final class ConnectionSubscriptions {
  private static final int MAX_STREAMS = 200_000;

  /** For the positions of all the streams together. */
  private static final int MAX_STEPS = 1 << 20;

  /** Allowed however full the broker is, so that greedy connections cannot shut this one out. */
  private static final int GUARANTEED_STEPS = 64;

  private static final long MAX_TAIL_BYTES = 4 << 20;
  private static final int MIN_READ_BYTES = 32 << 10;
  private static final int MAX_BACKOFF_MILLIS = 128;
  private static final Duration BETWEEN_EXPLANATIONS = Duration.ofSeconds(1);

  private final Loop loop;
  private final ServerConnection caller;
  private final DeliveryBudget budget;
  private final ByteQuota quota;
  private final TrafficMetrics traffic;
  private final Map<Long, Subscription> streams = new LinkedHashMap<>();
  private final SequencedSet<Subscription> lagging = new LinkedHashSet<>();
  private final SequencedSet<Subscription> nearTail = new LinkedHashSet<>();
  private int steps;
  private long tailBytes;
  private long catchingUpBytes;
  private int backoffMillis;
  private boolean backingOff;
  private long nextExplanationNanos;

  ConnectionSubscriptions(
      Loop loop,
      ServerConnection caller,
      DeliveryBudget budget,
      ByteQuota quota,
      TrafficMetrics traffic) {
    this.traffic = traffic;
    this.loop = loop;
    this.caller = caller;
    this.budget = budget;
    this.quota = quota;
    this.nextExplanationNanos = loop.nanoTime();
    budget.addConnections(1);
  }

  boolean lacksRoomFor(int moreSteps) {
    return streams.size() >= MAX_STREAMS
        || steps + moreSteps > (budget.hasTooManyStreams() ? GUARANTEED_STEPS : MAX_STEPS);
  }

  @Nullable Subscription get(long stream) {
    return streams.get(stream);
  }

  void add(Subscription subscription) {
    streams.put(subscription.stream(), subscription);
    steps += subscription.steps();
    budget.addStreams(1, subscription.steps());
    subscription.start();
  }

  void remove(Subscription subscription) {
    streams.remove(subscription.stream());
    steps -= subscription.steps();
    budget.addStreams(-1, subscription.steps());
    lagging.remove(subscription);
    nearTail.remove(subscription);
  }

  void close() {
    List.copyOf(streams.values()).forEach(Subscription::cancel);
    budget.addConnections(-1);
  }

  void endAll(Failure failure) {
    List.copyOf(streams.values()).forEach(stream -> stream.end(failure));
  }

  HistoryThrottle throttle() {
    return budget.throttle();
  }

  void deliver(Notice.Deliver delivery) {
    if (quota.isLimited()) {
      quota.charge(delivery.weight(), loop.nanoTime());
    }
    traffic.delivered(delivery.runs());
    send(delivery);
  }

  void send(Notice notice) {
    caller.tell(notice);
  }

  /** Counts bytes that are being read or confirmed. */
  void addInFlightBytes(int bytes, boolean atTail) {
    if (atTail) {
      tailBytes += bytes;
    } else {
      catchingUpBytes += bytes;
      budget.addInFlightBytes(bytes);
      requestBudget();
    }
  }

  boolean hasTailCapacity() {
    return tailBytes < MAX_TAIL_BYTES
        && caller.backlogBytes() < budget.shareBytes()
        && !isOverQuota();
  }

  void queueCatchUpRead(Subscription subscription) {
    nearTail.remove(subscription);
    lagging.add(subscription);
    requestBudget();
  }

  /** Queues a read with priority, when that is likely to be the only one that the stream needs. */
  void queuePriorityRead(Subscription subscription) {
    lagging.remove(subscription);
    nearTail.add(subscription);
    requestBudget();
  }

  /** Charges the bytes that a lagging stream has read to this turn's budget. */
  void chargeRead(int bytes) {
    budget.chargeRead(bytes);
  }

  /** Lets other work in between two batches of one stream. */
  void resumeSoon(Subscription subscription) {
    loop.execute(subscription::proceed);
  }

  /**
   * Takes only half of the connection's share, or its streams at the tail would have to queue too.
   */
  void serveNextRead() {
    serveFirstOf(lagging, budget.shareBytes() / 2);
  }

  void serveNextPriorityRead() {
    serveFirstOf(nearTail, budget.shareBytes());
  }

  /** Reads for the stream that has waited longest, if the connection is draining. */
  private void serveFirstOf(SequencedSet<Subscription> queue, int shareBytes) {
    long availableBytes = shareBytes - catchingUpBytes - caller.backlogBytes();
    if (availableBytes > 0 && !queue.isEmpty() && !isOverQuota()) {
      backoffMillis = 0;
      queue.removeFirst().catchUpRead((int) Math.max(availableBytes, MIN_READ_BYTES));
      requestBudget();
    } else if (catchingUpBytes == 0 && !queue.isEmpty() && !backingOff) {
      explainSilence();
      backOff();
    }
  }

  /** Otherwise a client could not tell its quota from an outage. */
  private void explainSilence() {
    if (isOverQuota() && loop.nanoTime() - nextExplanationNanos >= 0) {
      nextExplanationNanos = loop.nanoTime() + BETWEEN_EXPLANATIONS.toNanos();
      send(new Notice.OverQuota());
    }
  }

  private boolean isOverQuota() {
    return quota.isLimited() && quota.delayNanos(loop.nanoTime()) > 0;
  }

  private void requestBudget() {
    if (!lagging.isEmpty() && !backingOff) {
      budget.enqueue(this);
    }
    if (!nearTail.isEmpty() && !backingOff) {
      budget.enqueuePriority(this);
    }
  }

  /** No event signals that a connection has drained, so it is polled with exponential backoff. */
  private void backOff() {
    backingOff = true;
    backoffMillis = Math.clamp(2L * backoffMillis, 1, MAX_BACKOFF_MILLIS);
    loop.schedule(
        Duration.ofMillis(backoffMillis),
        () -> {
          backingOff = false;
          requestBudget();
        });
  }
}

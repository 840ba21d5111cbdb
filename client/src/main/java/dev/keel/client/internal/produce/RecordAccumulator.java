package dev.keel.client.internal.produce;

import dev.keel.client.ProducerOptions;
import dev.keel.client.Receipt;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.Outcome;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicName;
import dev.keel.runtime.DeadlineTimer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A producer's state on the client's loop: a {@link TopicAccumulator} for each topic, record
 * timeouts, and the callers that wait for a flush or for buffer space.
 */
final class RecordAccumulator implements ClientSession.Resource {
  private static final Logger LOG = LoggerFactory.getLogger(RecordAccumulator.class);
  private static final long WARNING_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();
  private static final Failure FULL =
      Failure.refused(
          ErrorCode.OVERLOADED,
          "The producer's buffer is full: wait for room before sending more.");

  /** How long after its deadline a record may be failed, so that many share one expiry scan. */
  private static final long SLACK_NANOS = Duration.ofMillis(100).toNanos();

  /** Waits for the records up to a send index, of which {@code remaining} are incomplete. */
  private static final class Flush {
    final long upToSendIndex;
    final Callback<Done> done;
    long remaining;

    Flush(long upToSendIndex, long remaining, Callback<Done> done) {
      this.upToSendIndex = upToSendIndex;
      this.remaining = remaining;
      this.done = done;
    }
  }

  private final ClientSession session;
  private final InFlightWindows inFlightWindows;
  private final ProducerOptions options;
  private final NameTerms terms;
  private final AtomicLong bufferedBytes;
  private final Map<String, TopicAccumulator> byTopic = new LinkedHashMap<>();
  private final Deque<Flush> flushes = new ArrayDeque<>();
  private final Deque<Callback<Done>> roomWaiters = new ArrayDeque<>();
  private final DeadlineTimer expiry;
  private long lastSendIndex;
  private long incomplete;
  private @Nullable Long warnedAtNanos;
  private @Nullable Failure refusal;

  RecordAccumulator(
      ClientSession session,
      InFlightWindows inFlightWindows,
      ProducerOptions options,
      NameTerms terms,
      AtomicLong bufferedBytes) {
    this.inFlightWindows = inFlightWindows;
    this.session = session;
    this.options = options;
    this.terms = terms;
    this.bufferedBytes = bufferedBytes;
    this.expiry = new DeadlineTimer(session.loop(), this::expire);
  }

  void add(String topic, PendingRecord record, boolean fits) {
    record.sendIndex = ++lastSendIndex;
    record.enqueuedNanos = session.loop().nanoTime();
    record.deadlineNanos = record.enqueuedNanos + options.timeout().toNanos();
    if (incomplete++ == 0) {
      session.add(this);
      expiry.fireBy(record.deadlineNanos + SLACK_NANOS);
    }
    if (refusal != null || !fits) {
      reject(record, refusal != null ? refusal : FULL);
      return;
    }
    try {
      byTopic.computeIfAbsent(topic, this::open).add(record);
    } catch (KeelException badName) {
      reject(record, Failure.of(badName));
    }
  }

  void succeed(PendingRecord record, Receipt receipt) {
    complete(record, Result.ok(receipt));
  }

  void fail(PendingRecord record, Failure failure) {
    long now = session.loop().nanoTime();
    // No broker sees such a record, so only this line tells a sender that ignores its futures.
    if (failure.code() == ErrorCode.TOO_LARGE
        && (warnedAtNanos == null || now - warnedAtNanos >= WARNING_PERIOD_NANOS)) {
      warnedAtNanos = now;
      LOG.warn("Refused a record of {} bytes: {}", record.size, failure.message());
    }
    complete(record, Result.failed(failure.withOutcome(record.outcomeOf(failure))));
    if (options.name() != null) {
      stop(failure);
    }
  }

  /**
   * Drops the empty accumulator of a topic that does not exist, so that mistaken names do not pile
   * up.
   */
  void forget(TopicName topic, TopicAccumulator accumulator) {
    byTopic.remove(topic.value(), accumulator);
  }

  void flush(Callback<Done> done) {
    if (incomplete == 0) {
      done.ok(Done.DONE);
    } else {
      flushes.add(new Flush(lastSendIndex, incomplete, done));
    }
  }

  /** Has the topic's vnode record how far a named producer's records are acknowledged. */
  void report(String topic, Callback<Done> done) {
    TopicAccumulator accumulator = byTopic.get(topic);
    if (accumulator == null) {
      done.fail(refusal != null ? refusal : ClientSession.CLOSED);
    } else {
      accumulator.report(done);
    }
  }

  void awaitRoom(Callback<Done> done) {
    roomWaiters.add(done);
    wakeWaiters();
  }

  @Override
  public void finish(Callback<Done> done) {
    refusal = ClientSession.CLOSED;
    Callback<Done> flushed =
        result -> {
          // Without this, a successor that begins at the next number would raise the name's floor.
          byTopic.values().forEach(accumulator -> accumulator.report(Callback.ignore()));
          done.complete(result);
        };
    flushes.add(new Flush(lastSendIndex, incomplete, flushed));
    wakeWaiters();
  }

  @Override
  public void abort() {
    stop(ClientSession.CLOSED);
  }

  /** For a record that no sent one follows. It leaves no gap, so the earlier ones carry on. */
  void reject(PendingRecord record, Failure why) {
    if (options.name() != null) {
      refusal = why;
    }
    complete(record, Result.failed(why.withOutcome(Outcome.REFUSED)));
  }

  private void stop(Failure why) {
    refusal = why;
    List<TopicAccumulator> stopping = List.copyOf(byTopic.values());
    byTopic.clear();
    stopping.forEach(accumulator -> accumulator.stop(why));
  }

  private TopicAccumulator open(String topic) {
    return new TopicAccumulator(
        session, inFlightWindows, this, new TopicName(topic), options, terms);
  }

  private void expire() {
    long now = session.loop().nanoTime();
    long leastLeftNanos = options.timeout().toNanos();
    for (TopicAccumulator accumulator : List.copyOf(byTopic.values())) {
      leastLeftNanos = Math.min(leastLeftNanos, accumulator.expire(now));
    }
    if (incomplete > 0) {
      expiry.fireBy(now + leastLeftNanos + SLACK_NANOS);
    }
  }

  /** Only a record's first result counts: one that timed out in flight may yet be answered. */
  private void complete(PendingRecord record, Result<Receipt> result) {
    if (record.completed) {
      return;
    }
    record.completed = true;
    bufferedBytes.addAndGet(-record.memoryBytes());
    if (--incomplete == 0) {
      session.remove(this);
    }
    for (Flush flush : flushes) {
      flush.remaining -= record.sendIndex <= flush.upToSendIndex ? 1 : 0;
    }
    ClientSession.complete(record.future, result);
    wakeWaiters();
  }

  private void wakeWaiters() {
    if (incomplete == 0 && refusal != null) {
      expiry.cancel();
    }
    while (!flushes.isEmpty() && flushes.getFirst().remaining == 0) {
      flushes.removeFirst().done.ok(Done.DONE);
    }
    while (!roomWaiters.isEmpty() && bufferedBytes.get() <= options.bufferBytes() / 2) {
      roomWaiters.removeFirst().ok(Done.DONE);
    }
  }
}

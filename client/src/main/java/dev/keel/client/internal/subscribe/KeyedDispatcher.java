package dev.keel.client.internal.subscribe;

import static java.util.Objects.requireNonNull;

import dev.keel.client.ReadRecord;
import dev.keel.client.Subscriber;
import dev.keel.protocol.keys.KeyRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the handler on each key's records one after another, and on different keys at once. A record
 * that fails holds back its own key while it waits for its retry, but takes up no handler.
 */
final class KeyedDispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Subscriber.class);
  private static final Duration FIRST_BACKOFF = Duration.ofMillis(100);
  private static final int MAX_DOUBLINGS = 5;
  private static final Duration HOLD_CHECK_PERIOD = Duration.ofMillis(50);

  /** The subscription, which hears of each record once. */
  interface Owner {
    /** Whether a delivery's records may still be handled here. */
    boolean wants(OpenDelivery delivery);

    /** While this is false, wanted records wait. */
    boolean mayBegin();

    /** A record has used up one of its attempts, and is that much nearer the dead-letter topic. */
    void progressed();

    /** A record took so long from its first attempt. The next one has not begun yet. */
    void handledIn(Duration time);

    /**
     * The record has been handled, stored in the dead-letter topic, given back, or dropped as
     * unwanted.
     */
    void finished(ReadRecord record, Duration queued);
  }

  /** Keys with the same hash share a queue, since a cursor cannot tell them apart. */
  private record Key(String topic, long hash) {
    static Key of(ReadRecord record) {
      return new Key(record.topic(), KeyRange.hash(record.key()));
    }
  }

  private record Task(ReadRecord record, OpenDelivery delivery) {}

  /** One key's records. The first is running, waiting for a retry, or waiting in {@code ready}. */
  private static final class KeyQueue {
    final Key key;
    final Deque<Task> tasks = new ArrayDeque<>(2);
    long failures;
    long firstAttemptNanos;
    boolean begun;

    KeyQueue(Key key) {
      this.key = key;
    }
  }

  private final LoopContinuations continuations;
  private final AsyncHandler handler;
  private final @Nullable DeadLetterSender deadLetters;
  private final Owner owner;
  private final Map<Key, KeyQueue> queues = new HashMap<>();
  private final Deque<KeyQueue> ready = new ArrayDeque<>();
  private final int concurrency;
  private int running;
  private @Nullable String lastTopic;
  private boolean holding;

  KeyedDispatcher(
      LoopContinuations continuations,
      AsyncHandler handler,
      int concurrency,
      @Nullable DeadLetterSender deadLetters,
      Owner owner) {
    this.continuations = continuations;
    this.handler = handler;
    this.concurrency = concurrency;
    this.deadLetters = deadLetters;
    this.owner = owner;
  }

  /** How many keys have records here. */
  int keys() {
    return queues.size();
  }

  /** If every handler is at work, the topic of the record that was begun last. */
  Optional<String> saturatedBy() {
    return Optional.ofNullable(running < concurrency ? null : lastTopic);
  }

  /** Whether an unfinished record had its first attempt before that time. */
  boolean isStuckSince(long nanos) {
    return queues.values().stream()
        .anyMatch(queue -> queue.begun && queue.firstAttemptNanos - nanos < 0);
  }

  List<ReadRecord> firstOfEachKey() {
    return firstWanted(queue -> 0);
  }

  List<ReadRecord> firstUnbegunOfEachKey() {
    return firstWanted(queue -> queue.begun ? 1 : 0);
  }

  /** Forgets the records of this one's key that have had no attempt. */
  void dropUnbegunOfKey(ReadRecord record) {
    KeyQueue queue = requireNonNull(queues.get(Key.of(record)));
    long nowNanos = continuations.loop().nanoTime();
    while (queue.tasks.size() > (queue.begun ? 1 : 0)) {
      Task task = queue.tasks.removeLast();
      task.delivery().unhandled--;
      owner.finished(task.record(), Duration.ofNanos(nowNanos - task.delivery().polledNanos));
    }
    if (queue.tasks.isEmpty()) {
      queues.remove(queue.key);
      ready.remove(queue);
    }
  }

  /** Whether a handler is at work. */
  boolean isRunning() {
    return running > 0;
  }

  void add(List<ReadRecord> records, OpenDelivery delivery) {
    for (ReadRecord record : records) {
      KeyQueue queue = queues.computeIfAbsent(Key.of(record), KeyQueue::new);
      queue.tasks.add(new Task(record, delivery));
      if (queue.tasks.size() == 1) {
        ready.add(queue);
      }
    }
    dispatch();
  }

  private List<ReadRecord> firstWanted(ToIntFunction<KeyQueue> skipped) {
    return queues.values().stream()
        .flatMap(
            queue ->
                queue.tasks.stream()
                    .skip(skipped.applyAsInt(queue))
                    .filter(task -> owner.wants(task.delivery()))
                    .findFirst()
                    .stream())
        .map(Task::record)
        .toList();
  }

  private void dispatch() {
    while (running < concurrency && !ready.isEmpty()) {
      boolean wanted = owner.wants(ready.getFirst().tasks.getFirst().delivery());
      if (wanted && !owner.mayBegin()) {
        hold();
        return;
      }
      KeyQueue queue = ready.removeFirst();
      if (queue.failures == 0) {
        queue.firstAttemptNanos = continuations.loop().nanoTime();
      }
      if (wanted) {
        attempt(queue);
      } else {
        removeFirst(queue);
      }
    }
  }

  private void hold() {
    if (!holding) {
      holding = true;
      continuations
          .loop()
          .schedule(
              HOLD_CHECK_PERIOD,
              () -> {
                holding = false;
                dispatch();
              });
    }
  }

  private void attempt(KeyQueue queue) {
    running++;
    queue.begun = true;
    lastTopic = queue.key.topic();
    continuations.after(
        handler.begin(queue.tasks.getFirst().record()),
        done -> {
          running--;
          handled(queue);
        },
        thrown -> {
          running--;
          failed(queue, thrown);
          dispatch();
        });
  }

  private void failed(KeyQueue queue, Throwable thrown) {
    Task task = queue.tasks.getFirst();
    ReadRecord record = task.record();
    queue.failures++;
    if (Long.bitCount(queue.failures) == 1) {
      logFailure(queue.failures, record, thrown);
    }
    if (deadLetters != null && queue.failures <= deadLetters.policy().attempts()) {
      owner.progressed();
    }
    if (deadLetters == null
        || queue.failures < deadLetters.policy().attempts()
        || !owner.wants(task.delivery())) {
      retryLater(queue);
      return;
    }
    continuations.after(
        deadLetters.send(record, thrown),
        receipt -> handled(queue),
        unsent -> {
          LOG.warn(
              "The dead-letter topic did not take record {}: {}", record.id(), unsent.toString());
          retryLater(queue);
        });
  }

  /** An exception's message is the application's code, and a throw here would stop the client. */
  private static void logFailure(long attempt, ReadRecord record, Throwable thrown) {
    String failed = "Attempt {} at record {} of {} failed";
    try {
      LOG.warn(failed + ".", attempt, record.id(), record.topic(), thrown);
    } catch (Throwable unprintable) {
      LOG.warn(failed + " with a {}.", attempt, record.id(), record.topic(), thrown.getClass());
    }
  }

  private void retryLater(KeyQueue queue) {
    Duration backoff =
        FIRST_BACKOFF.multipliedBy(1L << Math.min(queue.failures - 1, MAX_DOUBLINGS));
    continuations
        .loop()
        .schedule(
            backoff,
            () -> {
              ready.add(queue);
              dispatch();
            });
  }

  private void handled(KeyQueue queue) {
    queue.tasks.getFirst().delivery().unhandled--;
    owner.handledIn(Duration.ofNanos(continuations.loop().nanoTime() - queue.firstAttemptNanos));
    removeFirst(queue);
    dispatch();
  }

  private void removeFirst(KeyQueue queue) {
    Task task = queue.tasks.removeFirst();
    queue.failures = 0;
    queue.begun = false;
    if (queue.tasks.isEmpty()) {
      queues.remove(queue.key);
    } else {
      ready.add(queue);
    }
    owner.finished(
        task.record(), Duration.ofNanos(queue.firstAttemptNanos - task.delivery().polledNanos));
  }
}

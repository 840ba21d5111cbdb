package dev.keel.client.internal.subscribe;

import dev.keel.client.GroupConsumer;
import dev.keel.client.ReadRecord;
import dev.keel.client.internal.group.KeelConsumer;
import dev.keel.common.Cursor;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.segment.TopicId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits each key as far as it has been handled, where deliveries stay open for long because some
 * keys have long queues. So a crash repeats only seconds of work. And a rebalance need not wait for
 * those queues: they are given back, and the next member goes on from each key's own position.
 *
 * <p>Such a cursor has two steps for each key with a queue, and the coordinator may have no room
 * for them. Then nothing is given back, and {@link HandledCommits} commits once the queues are
 * done.
 */
final class KeywiseCommits {
  /** Deliveries that are finished within this time need no such commit. */
  static final Duration PERIOD = Duration.ofSeconds(5);

  /** So many take half of the steps that a cursor may have in a topic. */
  static final int MAX_KEYS = 4_096;

  private static final Duration AGE_IN_A_REBALANCE = Duration.ofSeconds(1);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(1);

  private final LoopContinuations continuations;
  private final GroupConsumer consumer;
  private final HandledCommits deliveries;
  private final KeyedDispatcher dispatcher;
  private @Nullable Cursor committed;
  private long answeredNanos;
  private boolean refused;
  private boolean committing;

  KeywiseCommits(
      LoopContinuations continuations,
      GroupConsumer consumer,
      HandledCommits deliveries,
      KeyedDispatcher dispatcher) {
    this.continuations = continuations;
    this.consumer = consumer;
    this.deliveries = deliveries;
    this.dispatcher = dispatcher;
    this.answeredNanos = continuations.loop().nanoTime();
  }

  void commitIfDue() {
    boolean awaited = !KeelConsumer.revoking(consumer).isEmpty();
    boolean rested = continuations.loop().nanoTime() - answeredNanos >= PERIOD.toNanos();
    if (!committing
        && deliveries.oldestAge().compareTo(awaited ? AGE_IN_A_REBALANCE : PERIOD) >= 0
        && (rested || (awaited && !refused))) {
      committing = true;
      commit(
          accepted -> {
            committing = false;
            refused = !accepted;
            answeredNanos = continuations.loop().nanoTime();
            if (accepted) {
              giveBackRevoked();
            }
          });
    }
  }

  /** {@code next} is told whether all that had been handled is committed. */
  void commit(Consumer<Boolean> next) {
    Cursor newest = deliveries.newestOpen();
    if (newest == null || dispatcher.keys() > MAX_KEYS) {
      next.accept(newest == null);
      return;
    }
    Cursor cursor = Unhandled.from(dispatcher.firstOfEachKey()).leaveOutOf(newest);
    if (cursor.equals(committed)) {
      next.accept(true);
      return;
    }
    continuations.after(
        KeelConsumer.commit(consumer, cursor, RETRY_TIMEOUT),
        done -> {
          committed = cursor;
          next.accept(true);
        },
        failed -> next.accept(false));
  }

  private void giveBackRevoked() {
    Map<TopicId, KeySet> revoking = KeelConsumer.revoking(consumer);
    List<ReadRecord> firsts =
        dispatcher.firstUnbegunOfEachKey().stream()
            .filter(
                record -> {
                  Unhandled.Place place = Unhandled.Place.of(record);
                  return revoking
                      .getOrDefault(place.topic(), KeySet.NONE)
                      .contains(place.keyHash());
                })
            .toList();
    Unhandled rest = Unhandled.from(firsts);
    Cursor latest = deliveries.latest();
    if (!firsts.isEmpty()
        && latest != null
        && KeelConsumer.takeBack(consumer, latest, rest.firsts())) {
      deliveries.leaveOut(rest);
      firsts.forEach(dispatcher::dropUnbegunOfKey);
    }
  }
}

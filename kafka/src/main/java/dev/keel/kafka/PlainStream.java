package dev.keel.kafka;

import dev.keel.client.Producer;
import dev.keel.client.internal.admin.LeaderEpochs;
import dev.keel.client.internal.produce.NameTerms;
import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.ElectListener.Condition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The batches without idempotence for one topic and client id, on one connection. They have no
 * numbers, and after a change of leader a producer has some in flight at two listeners. So the
 * stream is bound to the {@link LeaderEpoch} of its first batch, and refuses all once that has
 * ended, even if this listener leads again: a batch may have been on its way all the while.
 */
final class PlainStream {
  /**
   * The writers keep the order, but each by itself, so they may take part of a batch. Asking the
   * vnode this often lets a former leader refuse it whole.
   */
  private static final long RECHECK_NANOS = Duration.ofSeconds(1).toNanos();

  /** A stream that is bound carries on without an answer. */
  private static final Duration RECHECK_TIMEOUT = Duration.ofMillis(250);

  private record Binding(LeaderEpoch epoch, Producer producer) {}

  private final ConnectionContext context;
  private final LeaderEpochs epochs;
  private final int listener;
  private final TopicName topic;

  /** A turn for each batch that waits for the vnode's answer, in order. */
  private final List<CompletableFuture<Producer>> waiting = new ArrayList<>();

  private @Nullable Binding binding;
  private long checkedNanos;
  private boolean deposed;
  private boolean closed;

  PlainStream(ConnectionContext context, LeaderEpochs epochs, int listener, TopicName topic) {
    this.context = context;
    this.epochs = epochs;
    this.listener = listener;
    this.topic = topic;
  }

  /** Gives what {@link DecodedBatch#sendWith} does. */
  CompletableFuture<Long> store(DecodedBatch batch) {
    var turn = new CompletableFuture<Producer>();
    CompletableFuture<Long> stored =
        turn.thenCompose(producer -> batch.sendWith(producer, topic.value()));
    waiting.add(turn);
    if (waiting.size() == 1) {
      long nowNanos = context.nanoTime().getAsLong();
      if (deposed || (binding != null && nowNanos - checkedNanos < RECHECK_NANOS)) {
        releaseWaiting(null);
      } else {
        checkedNanos = nowNanos;
        checkLeadership();
      }
    }
    return stored;
  }

  /** The batches that have come carry on: with {@code acks=0} a producer does not stay for them. */
  void close() {
    closed = true;
    if (binding != null && waiting.isEmpty()) {
      binding.producer().close();
    }
  }

  private void checkLeadership() {
    Duration limit = binding == null ? ProduceResponder.OPTIONS.timeout() : RECHECK_TIMEOUT;
    var unused =
        epochs
            .elect(topic, listener, Condition.NO_LEADER, limit)
            .whenCompleteAsync(
                (present, thrown) -> {
                  if (thrown == null) {
                    present.ifPresent(this::follow);
                  }
                  releaseWaiting(thrown);
                },
                context.thread());
  }

  private void follow(LeaderEpoch present) {
    Binding old = binding;
    if (present.listener() != listener) {
      deposed = true;
      // A leader that is cut off names a successor, but cannot have it elected.
      var unused =
          epochs.elect(topic, listener, Condition.UNFIT_LEADER, ProduceResponder.OPTIONS.timeout());
    } else if (old != null && old.epoch().series().equals(present.series())) {
      deposed = !present.equals(old.epoch());
    } else {
      if (old != null) {
        old.producer().close(); // The name has expired, or the topic has been made again.
      }
      binding =
          new Binding(
              present,
              context.client().producer(ProduceResponder.OPTIONS, NameTerms.within(present)));
    }
  }

  private void releaseWaiting(@Nullable Throwable unanswered) {
    List<CompletableFuture<Producer>> turns = List.copyOf(waiting);
    waiting.clear();
    for (CompletableFuture<Producer> turn : turns) {
      if (binding != null && !deposed) {
        turn.complete(binding.producer());
      } else {
        turn.completeExceptionally(
            unanswered != null ? unanswered : LeaderEpoch.ENDED.toException());
      }
    }
    if (closed) {
      close();
    }
  }
}

package dev.keel.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.keel.client.Producer;
import dev.keel.client.internal.produce.ExclusiveName;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.NameHolder;
import dev.keel.protocol.wire.TopicRequest.TakeName.Tenure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The batches without idempotence that one listener gets for one topic and client id.
 *
 * <p>They have no numbers, and after a change of leader a producer has some in flight at two
 * listeners. So the listeners take one name from each other, and the writers refuse an earlier
 * tenure's records once they have a later one's. A batch is sent only in a tenure that lasted until
 * after its arrival, and that followed no other listener's since its connection was opened. A batch
 * that the producer sent later is then in the same tenure or a later one.
 */
final class PlainStream {
  /**
   * It is not answered with NOT_LEADER_OR_FOLLOWER, after which librdkafka resends even if it may
   * not retry. The end of its connection makes a producer ask for the leader.
   */
  private static final Failure LEADER_CHANGED =
      Failure.refused(
          ErrorCode.UNAVAILABLE,
          "The leader has changed, and another may have stored later records of this producer.");

  private record Arrival(
      DecodedBatch batch, long openedAt, KafkaExchange exchange, CompletableFuture<Done> stored) {}

  private static final class Run {
    final Tenure tenure;
    final Producer producer;
    long records;

    Run(Tenure tenure, Producer producer) {
      this.tenure = tenure;
      this.producer = producer;
    }
  }

  private final ExclusiveName name;
  private final String topic;
  private final Executor thread;
  private final int listener;
  private final long boot;
  private final LongSupplier countTakeover;
  private final List<Arrival> waiting = new ArrayList<>();
  private @Nullable Run run;
  private boolean confirming;

  /** The last {@link NameHolder#takeover}, and its date by {@link PlainStreams#takeovers}. */
  private long takeover;

  private long takenOverAt;

  PlainStream(
      ExclusiveName name,
      String topic,
      Executor thread,
      int listener,
      long boot,
      LongSupplier countTakeover) {
    this.name = name;
    this.topic = topic;
    this.thread = thread;
    this.listener = listener;
    this.boot = boot;
    this.countTakeover = countTakeover;
  }

  /** {@code openedAt} is the date of the batch's connection, by {@link PlainStreams#takeovers}. */
  CompletableFuture<Done> store(DecodedBatch batch, long openedAt, KafkaExchange exchange) {
    var arrival = new Arrival(batch, openedAt, exchange, new CompletableFuture<>());
    if (!refuseIfOvertaken(arrival)) {
      waiting.add(arrival);
      sendWaiting();
    }
    return arrival.stored();
  }

  boolean isIdle() {
    return !confirming;
  }

  /** Records that were sent carry on. */
  void endTenure() {
    if (run != null) {
      run.producer.close();
      run = null;
    }
  }

  /** One question to the vnode serves all the batches that came before it. */
  private void sendWaiting() {
    if (confirming || waiting.isEmpty()) {
      return;
    }
    confirming = true;
    List<Arrival> arrivals = List.copyOf(waiting);
    waiting.clear();
    var unused =
        confirmedRun()
            .whenCompleteAsync(
                (confirmed, thrown) -> {
                  for (Arrival arrival : arrivals) {
                    if (thrown != null) {
                      arrival.stored().completeExceptionally(KafkaErrors.causeOf(thrown));
                    } else if (!refuseIfOvertaken(arrival)) {
                      send(confirmed, arrival);
                    }
                  }
                  confirming = false;
                  sendWaiting();
                },
                thread);
  }

  private CompletableFuture<Run> confirmedRun() {
    Run current = run;
    CompletableFuture<Boolean> lasts =
        current == null || current.records > NameHolder.NUMBERS_PER_TENURE / 2
            ? completedFuture(false)
            : name.lasts(current.tenure);
    return lasts.thenComposeAsync(
        confirmed ->
            confirmed && run != null
                ? completedFuture(requireNonNull(current))
                : name.take(listener, boot).thenApplyAsync(this::begin, thread),
        thread);
  }

  private Run begin(Tenure tenure) {
    endTenure();
    if (tenure.holder().takeover() != 0 && tenure.holder().takeover() != takeover) {
      takeover = tenure.holder().takeover();
      takenOverAt = countTakeover.getAsLong();
    }
    run = new Run(tenure, name.producerFor(tenure));
    return run;
  }

  private boolean refuseIfOvertaken(Arrival arrival) {
    boolean overtaken = arrival.openedAt() < takenOverAt;
    if (overtaken) {
      arrival.exchange().markLast();
      arrival.stored().completeExceptionally(LEADER_CHANGED.toException());
    }
    return overtaken;
  }

  private void send(Run current, Arrival arrival) {
    current.records += arrival.batch().records().size();
    var unused =
        arrival
            .batch()
            .sendWith(current.producer, topic)
            .whenCompleteAsync(
                (done, thrown) -> {
                  if (thrown == null) {
                    arrival.stored().complete(Done.DONE);
                    return;
                  }
                  // A named producer stops at its first failure.
                  if (current.equals(run)) {
                    endTenure();
                  }
                  arrival.stored().completeExceptionally(retriable(KafkaErrors.causeOf(thrown)));
                },
                thread);
  }

  /** A conflict has only ended the tenure. */
  private static Throwable retriable(Throwable cause) {
    return cause instanceof KeelException failure && failure.code() == ErrorCode.CONFLICT
        ? LEADER_CHANGED.toException()
        : cause;
  }
}

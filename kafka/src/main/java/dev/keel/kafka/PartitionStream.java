package dev.keel.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.keel.client.ProducerOptions;
import dev.keel.client.internal.produce.BatchNotes;
import dev.keel.client.internal.produce.KeelProducer;
import dev.keel.client.internal.produce.NameTerms;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.RecentBatches;
import dev.keel.protocol.segment.SequenceRules;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.UnknownProducerIdException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one idempotent producer for one partition, on one connection. They go through a
 * named Keel producer with the same sequence numbers. Each is reported to the topic's vnode before
 * it is acknowledged, so that any listener can refuse a batch that would leave a gap.
 *
 * <p>Once a record has failed, a producer numbers all its unacknowledged records afresh, in a new
 * epoch, though some may be stored. So each batch's last record is noted in the vnode before any is
 * sent. What a producer renumbers is the end of what it had sent, so a new epoch's first batch has
 * a noted record if it repeats any. It then fails for good. To keep that rare, a batch is begun
 * only if it is likely to succeed. The note also keeps its numbers from any other batch, until the
 * vnode restarts the name because the producer has given that batch up.
 */
final class PartitionStream {
  /** {@code begun} completes, and never fails, once the batch has been sent or refused. */
  record Progress(CompletableFuture<?> begun, CompletableFuture<Long> acknowledged) {
    static Progress refused(CompletableFuture<?> turn, Failure why) {
      return new Progress(turn, CompletableFuture.failedFuture(why.toException()));
    }
  }

  private record Sent(CompletableFuture<Long> stored) {}

  /** Behind a batch that has taken longer than this, the next one waits. */
  private static final long OVERDUE_NANOS = Duration.ofMillis(20).toNanos();

  private static final Failure RENUMBERED =
      Failure.unknown(
          ErrorCode.CONFLICT,
          "The producer has sent some of these records before, under other numbers, and they may be stored.");

  private static final Failure EARLIER_FAILED =
      Failure.refused(ErrorCode.BAD_REQUEST, "An earlier batch has failed.");

  /** Consecutive batches. After the first that fails, all the others do. */
  private static final class Run {
    final KeelProducer producer;
    final BatchNotes notes;
    final long firstNumber;
    @Nullable CompletableFuture<?> admitted;
    final Deque<Long> openSinceNanos = new ArrayDeque<>();
    CompletableFuture<?> stored = completedFuture(Done.DONE);
    long nextSequence;

    Run(KeelProducer producer, BatchNotes notes, long nextSequence) {
      this.notes = notes;
      this.firstNumber = nextSequence;
      this.producer = producer;
      this.nextSequence = nextSequence;
    }

    boolean isOverdue(long nowNanos) {
      return !openSinceNanos.isEmpty() && nowNanos - openSinceNanos.getFirst() > OVERDUE_NANOS;
    }
  }

  private final ConnectionContext context;
  private final int listener;
  private final String topic;
  private final String name;
  private final @Nullable String owner;
  private final WriterCheck writers;
  private @Nullable Run run;

  /** The lowest number that has failed since the last run began. The next must not skip it. */
  private long firstFailed = Long.MAX_VALUE;

  /** The number after the last batch that came, whatever became of that. */
  private long nextArrival;

  PartitionStream(
      ConnectionContext context, int listener, String topic, String name, @Nullable String owner) {
    this.context = context;
    this.listener = listener;
    this.topic = topic;
    this.name = name;
    this.owner = owner;
    this.writers = new WriterCheck(context, topic);
  }

  /**
   * Stores the batch, but does not begin before {@code turn} has completed.
   *
   * @param gapIsFinal whether the producer is done with all the numbers before this batch
   */
  Progress store(
      DecodedBatch batch, boolean gapIsFinal, CompletableFuture<?> turn, JointBatches joint) {
    boolean followsLast = batch.firstNumber() == nextArrival;
    nextArrival = batch.lastNumber() + 1;
    if (writers.isFailing(batch)) {
      firstFailed = Math.min(firstFailed, batch.firstNumber());
      return Progress.refused(turn, WriterCheck.NO_WRITER);
    }
    if (run == null
        && followsLast
        && !gapIsFinal
        && batch.firstNumber() > firstFailed
        && batch.baseSequence() != 0) {
      // It was sent before the failure was known. The connection stays, since librdkafka would wait
      // up to 10 s to reconnect.
      return Progress.refused(turn, EARLIER_FAILED);
    }
    Run current = runFor(batch, gapIsFinal, joint);
    CompletableFuture<?> earlier = current.stored;
    CompletableFuture<?> cleared = joint.add(batch, () -> isContested(current, batch));
    // Asking at once as well lets the waits for several failing partitions overlap.
    CompletableFuture<?> noted =
        note(current, batch, CompletableFuture.allOf(writers.require(batch), cleared));
    CompletableFuture<Sent> begun =
        CompletableFuture.allOf(turn, noted)
            .thenComposeAsync(ready -> awaitIfOverdue(current, earlier), context.thread())
            .thenComposeAsync(ready -> writers.require(batch), context.thread())
            .thenApplyAsync(ready -> new Sent(send(current, batch)), context.thread());
    current.stored = CompletableFuture.allOf(earlier, begun.thenCompose(Sent::stored));
    return new Progress(
        begun.handle((sent, thrown) -> stopIfFailed(current, batch, thrown)),
        current
            .stored
            .thenCompose(stored -> current.producer.report(topic))
            .thenCompose(reported -> begun.thenCompose(Sent::stored))
            .exceptionallyCompose(
                thrown -> CompletableFuture.failedFuture(answerTo(current, batch, thrown)))
            .whenCompleteAsync(
                (done, thrown) -> stopIfFailed(current, batch, thrown), context.thread()));
  }

  /** Records that were sent carry on, and no more are. */
  void close() {
    if (run != null) {
      run.producer.close();
      run = null;
    }
  }

  private Run runFor(DecodedBatch batch, boolean gapIsFinal, JointBatches joint) {
    if ((long) batch.baseSequence() + batch.records().size() > Integer.MAX_VALUE) {
      // Kafka's numbers would wrap to 0, and pass for duplicates. This error starts a new epoch.
      throw new UnknownProducerIdException(
          "The producer has used up this epoch's sequence numbers.");
    }
    long first = batch.firstNumber();
    boolean maySkip = gapIsFinal || batch.baseSequence() == 0;
    Run current = run;
    if (current == null
        ? maySkip || first <= firstFailed
        : maySkip && first > current.nextSequence) {
      close();
      firstFailed = Long.MAX_VALUE;
      ProducerOptions options = ProduceResponder.OPTIONS.named(name, first);
      // Kafka's requests cannot say which topic of this name they were first sent to.
      NameTerms terms = new NameTerms(owner, new SequenceRules(maySkip, null, true));
      BatchNotes notes = context.client().batchNotes(topic, options, terms);
      current = new Run(context.client().producer(options, notes.producerTerms()), notes, first);
      run = current;
    } else if (current == null || first != current.nextSequence) {
      joint.addRefused(batch);
      // The batches between may have gone through another listener. The producer must reconnect,
      // and librdkafka would take OUT_OF_ORDER_SEQUENCE_NUMBER for fatal.
      throw new NotLeaderOrFollowerException(
          "Sequence number " + batch.baseSequence() + " does not follow the last batch.");
    }
    current.nextSequence += batch.records().size();
    return current;
  }

  private CompletableFuture<?> note(
      Run current, DecodedBatch batch, CompletableFuture<?> writable) {
    if (current.admitted == null) {
      current.admitted = writable.thenCompose(ready -> admit(current.notes, batch));
    }
    return CompletableFuture.allOf(current.admitted, writable)
        .thenCompose(ready -> current.notes.note(noteOf(batch)));
  }

  /** Only a run's first batch asks: the others follow one that has had its numbers. */
  private CompletableFuture<Boolean> isContested(Run current, DecodedBatch batch) {
    return current.admitted == null
        ? current.notes.isContested(noteOf(batch))
        : completedFuture(false);
  }

  private RecentBatches.Noted noteOf(DecodedBatch batch) {
    return BatchNotes.noteOf(
        batch.firstNumber(),
        batch.lastNumber(),
        batch.fingerprints().getLast(),
        batch.contents(),
        listener,
        batch.hashes(),
        batch.nulls());
  }

  private static CompletableFuture<Void> admit(BatchNotes notes, DecodedBatch first) {
    return notes
        .claim()
        .thenCompose(
            claimed ->
                first.beginsLaterEpoch()
                    ? notes.hasNotedAnyOf(first.fingerprints())
                    : completedFuture(false))
        .thenAccept(
            repeats -> {
              if (repeats) {
                throw RENUMBERED.toException();
              }
            });
  }

  /** The batches behind one that is not admitted are not stored, so they may be sent again. */
  private static Throwable answerTo(Run current, DecodedBatch batch, Throwable thrown) {
    return batch.firstNumber() != current.firstNumber
            && requireNonNull(current.admitted).isCompletedExceptionally()
            && KafkaErrors.ofProduce(thrown) == Errors.UNKNOWN_SERVER_ERROR
        ? EARLIER_FAILED.toException()
        : thrown;
  }

  private CompletableFuture<Done> awaitIfOverdue(Run current, CompletableFuture<?> earlier) {
    return earlier.isDone() || current.isOverdue(context.nanoTime().getAsLong())
        ? earlier.thenApply(stored -> Done.DONE)
        : completedFuture(Done.DONE);
  }

  private CompletableFuture<Long> send(Run current, DecodedBatch batch) {
    current.openSinceNanos.add(context.nanoTime().getAsLong());
    return batch
        .sendWith(current.producer, topic)
        .whenCompleteAsync(
            (stored, thrown) -> current.openSinceNanos.removeFirst(), context.thread());
  }

  private Done stopIfFailed(Run failed, DecodedBatch batch, @Nullable Throwable thrown) {
    if (thrown != null) {
      // This comes before the next batch's turn, which would otherwise take this one's numbers.
      failed.producer.close();
      context
          .thread()
          .execute(
              () -> {
                if (failed.equals(run)) {
                  run = null;
                  firstFailed = batch.firstNumber();
                  writers.noteFailure(thrown);
                }
              });
    }
    return Done.DONE;
  }
}

package dev.keel.kafka;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Finds out whether all of a batch's keys have a writer, before any of its records is sent. */
final class WriterCheck {
  static final Failure NO_WRITER =
      Failure.refused(
          ErrorCode.UNAVAILABLE, "A range of the topic is waiting for a majority of its replicas.");

  /** How long an answer is trusted, so that a fast producer asks seldom. */
  private static final long VALID_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * Longer than a failover. A wait holds up the producer's other topics, and each topic that is
   * down adds its own.
   */
  private static final Duration BRIEF_WAIT = Duration.ofSeconds(2);

  /** For a batch with more keys it asks about the whole topic. */
  private static final int MAX_KEYS = 256;

  private final ConnectionContext context;
  private final String topic;
  private KeySet writable = KeySet.NONE;
  private long writableSinceNanos;
  private boolean failing;
  private boolean asking;

  /** Whether the last look-up failed or was slow. A vnode that is merely slow gets more time. */
  private boolean slow;

  WriterCheck(ConnectionContext context, String topic) {
    this.context = context;
    this.topic = topic;
  }

  CompletableFuture<Done> require(DecodedBatch batch) {
    long[] hashes =
        batch.records().stream().mapToLong(record -> KeyRange.hash(record.key())).toArray();
    long askedNanos = context.nanoTime().getAsLong();
    if (askedNanos - writableSinceNanos > VALID_NANOS) {
      writable = KeySet.NONE;
    }
    if (Arrays.stream(hashes).allMatch(writable::contains)) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    return context
        .client()
        .findWritable(topic, keysOf(hashes), slow ? ProduceResponder.OPTIONS.timeout() : BRIEF_WAIT)
        .thenApplyAsync(found -> noteWritable(found, hashes, askedNanos), context.thread());
  }

  void noteFailure(Throwable thrown) {
    writable = KeySet.NONE;
    slow = true;
    failing = KafkaErrors.causeOf(thrown) instanceof KeelException e && Failure.of(e).isTransient();
  }

  /**
   * Whether to refuse the batch at once, since the last one failed. Responses go in order, so a
   * wait would hold up the producer's other topics. It asks again in the background.
   */
  boolean isFailing(DecodedBatch batch) {
    if (failing && !asking) {
      asking = true;
      var unused =
          require(batch)
              .whenCompleteAsync(
                  (done, thrown) -> {
                    asking = false;
                    failing = false;
                    if (thrown != null) {
                      noteFailure(thrown);
                    }
                  },
                  context.thread());
    }
    return failing;
  }

  private Done noteWritable(KeySet found, long[] hashes, long askedNanos) {
    slow = context.nanoTime().getAsLong() - askedNanos > BRIEF_WAIT.toNanos() / 2;
    if (!Arrays.stream(hashes).allMatch(found::contains)) {
      throw NO_WRITER.toException();
    }
    writableSinceNanos = writable.isEmpty() ? context.nanoTime().getAsLong() : writableSinceNanos;
    writable = writable.plus(found);
    return Done.DONE;
  }

  private static KeySet keysOf(long[] hashes) {
    long[] distinct = Arrays.stream(hashes).sorted().distinct().toArray();
    if (distinct.length > MAX_KEYS) {
      return KeySet.ALL;
    }
    StepFunction.Builder keys = new StepFunction.Builder();
    Arrays.stream(distinct).forEach(hash -> keys.add(hash, hash + 1, 0));
    return new KeySet(keys.build());
  }
}

package dev.keel.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ProduceRequestData;

/**
 * The batches of one request from KafkaJS, which takes back the numbers of all if one fails. If one
 * is contested, the others are not noted. Otherwise two requests could each hold the numbers of
 * some topics, and a topic whose numbers came free would go to a request that fails in another.
 */
final class JointBatches {
  private static final short KAFKAJS_VERSION = 7;

  private static final Failure OTHER_CONTESTED =
      Failure.refused(
          ErrorCode.BAD_REQUEST, "Another batch of this request cannot have its numbers yet.");

  private final boolean applies;
  private final List<CompletableFuture<Boolean>> contests = new ArrayList<>();
  private final CompletableFuture<Boolean> anyContested = new CompletableFuture<>();

  JointBatches(ProduceRequestData request, short version) {
    applies =
        version == KAFKAJS_VERSION
            && request.topicData().stream().mapToInt(topic -> topic.partitionData().size()).sum()
                > 1;
  }

  /**
   * Completes when the batch may be noted. A contested one may: the vnode refuses it, and so learns
   * how long it has been kept out.
   */
  CompletableFuture<?> add(DecodedBatch batch, Supplier<CompletableFuture<Boolean>> isContested) {
    if (!includes(batch)) {
      return completedFuture(false);
    }
    CompletableFuture<Boolean> contested = isContested.get().exceptionally(unanswered -> false);
    contests.add(contested);
    return anyContested.thenAcceptBoth(
        contested,
        (any, own) -> {
          if (any && !own) {
            throw OTHER_CONTESTED.toException();
          }
        });
  }

  /** The listener itself has refused the batch's numbers. */
  void addRefused(DecodedBatch batch) {
    contests.add(completedFuture(includes(batch)));
  }

  /** All of the request's batches have been added. */
  void seal() {
    var unused =
        CompletableFuture.allOf(contests.toArray(CompletableFuture<?>[]::new))
            .thenRun(
                () -> anyContested.complete(contests.stream().anyMatch(CompletableFuture::join)));
  }

  /** Java's producer and librdkafka write -1 for the leader epoch, and retry each batch alone. */
  private boolean includes(DecodedBatch batch) {
    return applies && batch.leaderEpoch() == 0 && batch.epoch() == 0;
  }
}

package dev.keel.kafka;

import java.util.List;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;

/**
 * Keeps an idempotent Sarama producer from hanging. After a retriable error it lets later batches
 * overtake the resend, and can lose track of the batch's records. After a closed connection it does
 * neither. So it never gets such an error, and then has one batch in flight, in order: a gap in its
 * numbers consists of records that it has given up.
 */
final class OldSarama {
  private static final short PRODUCE_VERSION = 3;

  private OldSarama() {}

  /**
   * Other idempotent producers use later versions, or write -1 for the leader epoch. Later releases
   * of Sarama begin a new epoch after a failure, and mix the numbers of the two.
   */
  static boolean hasSent(DecodedBatch batch, short version) {
    return version == PRODUCE_VERSION
        && batch.isIdempotent()
        && batch.leaderEpoch() == 0
        && batch.epoch() == 0;
  }

  /**
   * Throws, so that the connection closes. But if it is to stay open and another topic has
   * succeeded, the errors become final: a topic that is down must not use up the others' retries.
   */
  static void replaceRetriableErrors(List<TopicProduceResponse> topics, KafkaExchange exchange) {
    List<PartitionProduceResponse> retriable =
        topics.stream()
            .flatMap(topic -> topic.partitionResponses().stream())
            .filter(
                each -> Errors.forCode(each.errorCode()).exception() instanceof RetriableException)
            .toList();
    if (!retriable.isEmpty()
        && (exchange.isLast() || topics.stream().noneMatch(OldSarama::isStored))) {
      throw new NetworkException(retriable.getFirst().errorMessage());
    }
    retriable.forEach(each -> each.setErrorCode(Errors.UNKNOWN_SERVER_ERROR.code()));
  }

  private static boolean isStored(TopicProduceResponse topic) {
    return topic.partitionResponses().stream()
        .allMatch(each -> each.errorCode() == Errors.NONE.code());
  }
}

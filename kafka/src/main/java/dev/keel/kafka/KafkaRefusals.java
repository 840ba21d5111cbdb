package dev.keel.kafka;

import java.util.List;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;

/** The answers to requests that are never served, with codes that Kafka's clients do not retry. */
final class KafkaRefusals {
  static final String NO_TRANSACTIONS = "Keel has no transactions: remove transactional.id.";
  private static final String NO_CONSUMERS =
      "Keel's Kafka listener takes only producers: consume with one of Keel's own clients.";

  private KafkaRefusals() {}

  static ApiMessage of(AbstractRequest request) {
    return switch (request) {
      case FindCoordinatorRequest find -> {
        boolean forTransactions =
            find.data().keyType() == FindCoordinatorRequest.CoordinatorType.TRANSACTION.id();
        yield new FindCoordinatorResponseData()
            .setNodeId(-1)
            .setPort(-1)
            .setErrorCode(
                (forTransactions
                        ? Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED
                        : Errors.GROUP_AUTHORIZATION_FAILED)
                    .code())
            .setErrorMessage(forTransactions ? NO_TRANSACTIONS : NO_CONSUMERS);
      }
      case InitProducerIdRequest init ->
          withError(init, Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
      default -> withError(request, Errors.TOPIC_AUTHORIZATION_FAILED);
    };
  }

  /**
   * KafkaJS leaves a send's records out once it has mixed up its node ids, and takes an answer
   * without an error for their acknowledgment. Sarama looks only for the partitions that it sent.
   */
  static ProduceResponseData ofEmptyProduce() {
    var partition =
        new PartitionProduceResponse()
            .setErrorCode(Errors.INVALID_REQUEST.code())
            .setErrorMessage("The request has no records.");
    var response = new ProduceResponseData();
    response.responses().add(new TopicProduceResponse().setPartitionResponses(List.of(partition)));
    return response;
  }

  private static ApiMessage withError(AbstractRequest request, Errors error) {
    return request.getErrorResponse(0, error.exception()).data();
  }
}

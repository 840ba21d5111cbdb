package dev.keel.kafka;

import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;

/** The answers to requests that are never served, with errors that Kafka's clients report. */
final class KafkaRefusals {
  static final String NO_TRANSACTIONS = "Keel has no transactions: remove transactional.id.";
  static final String NO_AUTO_CREATION =
      "There is no such topic, and Keel makes none by itself: run keel topic create.";
  private static final String NO_CONSUMERS =
      "Keel's Kafka listener takes only producers: consume with one of Keel's own clients.";

  private static final short LIBRDKAFKA_FIND_COORDINATOR_VERSION = 2;

  private KafkaRefusals() {}

  static ApiMessage of(AbstractRequest request, String clientId, KafkaRefusalLog log) {
    String reason = isForTransactions(request) ? NO_TRANSACTIONS : NO_CONSUMERS;
    Errors error = errorFor(request);
    log.refused("the request " + request.apiKey().name, clientId, error, reason);
    return switch (request) {
      case FindCoordinatorRequest find ->
          new FindCoordinatorResponseData()
              .setNodeId(-1)
              .setPort(-1)
              .setErrorCode(error.code())
              .setErrorMessage(reason);
      case FetchRequest fetch -> ofFetch(fetch, error);
      default -> request.getErrorResponse(0, error.exception()).data();
    };
  }

  /**
   * KafkaJS leaves a send's records out once it has mixed up its node ids, and takes an answer
   * without an error for their acknowledgment. Sarama looks only for the partitions that it sent.
   */
  static ProduceResponseData ofEmptyProduce(String clientId, KafkaRefusalLog log) {
    var partition =
        new PartitionProduceResponse()
            .setErrorCode(Errors.INVALID_REQUEST.code())
            .setErrorMessage("The request has no records.");
    log.refused("the request Produce", clientId, Errors.INVALID_REQUEST, partition.errorMessage());
    var response = new ProduceResponseData();
    response.responses().add(new TopicProduceResponse().setPartitionResponses(List.of(partition)));
    return response;
  }

  /**
   * librdkafka looks for a transaction's coordinator for ever, unless it is denied. Only then does
   * it show the reason.
   */
  private static Errors errorFor(AbstractRequest request) {
    return request instanceof FindCoordinatorRequest
            && isForTransactions(request)
            && request.version() <= LIBRDKAFKA_FIND_COORDINATOR_VERSION
        ? Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED
        : Errors.UNSUPPORTED_VERSION;
  }

  /** Java's consumer reports a partition's error, but silently retries one of the whole request. */
  private static FetchResponseData ofFetch(FetchRequest request, Errors error) {
    var response = new FetchResponseData();
    for (var topic : request.data().topics()) {
      var partitions =
          topic.partitions().stream()
              .map(each -> FetchResponse.partitionResponse(each.partition(), error))
              .toList();
      response
          .responses()
          .add(new FetchableTopicResponse().setTopic(topic.topic()).setPartitions(partitions));
    }
    return response;
  }

  private static boolean isForTransactions(AbstractRequest request) {
    return request instanceof InitProducerIdRequest
        || (request instanceof FindCoordinatorRequest find
            && find.data().keyType() == FindCoordinatorRequest.CoordinatorType.TRANSACTION.id());
  }
}

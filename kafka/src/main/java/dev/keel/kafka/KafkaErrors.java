package dev.keel.kafka;

import dev.keel.common.KeelException;
import dev.keel.protocol.segment.LeaderEpoch;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.protocol.Errors;

/** Puts the failure of a call to Keel in Kafka's terms. */
final class KafkaErrors {
  private KafkaErrors() {}

  /** {@code otherwise} must be an error that clients retry. */
  static Errors of(Throwable thrown, Errors otherwise) {
    if (causeOf(thrown) instanceof KeelException failure) {
      return switch (failure.code()) {
        case NO_SUCH_TOPIC -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
        case BAD_REQUEST -> Errors.INVALID_TOPIC_EXCEPTION;
        default -> otherwise;
      };
    }
    return otherwise;
  }

  /** For a batch whose topic's name has been checked. */
  static Errors ofProduce(Throwable thrown) {
    if (!(causeOf(thrown) instanceof KeelException failure)) {
      return Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND;
    }
    if (isFromFormerLeader(failure)) {
      return Errors.NOT_LEADER_OR_FOLLOWER;
    }
    return switch (failure.code()) {
      case NO_SUCH_TOPIC -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
      // A gap. librdkafka would take OUT_OF_ORDER_SEQUENCE_NUMBER for fatal.
      case BAD_REQUEST -> Errors.NOT_LEADER_OR_FOLLOWER;
      // No retry could tell whether the batch is stored. Clients report this error, and go on.
      case CONFLICT -> Errors.UNKNOWN_SERVER_ERROR;
      default -> Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND;
    };
  }

  static boolean isFromFormerLeader(Throwable thrown) {
    return LeaderEpoch.ENDED.message().equals(causeOf(thrown).getMessage());
  }

  static Throwable causeOf(Throwable thrown) {
    return thrown instanceof CompletionException && thrown.getCause() != null
        ? thrown.getCause()
        : thrown;
  }
}

package dev.keel.kafka;

import dev.keel.common.KeelException;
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

  static Throwable causeOf(Throwable thrown) {
    return thrown instanceof CompletionException && thrown.getCause() != null
        ? thrown.getCause()
        : thrown;
  }
}

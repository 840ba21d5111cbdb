package dev.keel.kafka;

import static dev.keel.runtime.access.AuditLog.printable;

import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts and logs what one connection is refused. With {@code acks=0} nobody else can tell, and
 * many answers have no room for a reason. The broker's log limits the rate of each kind of line.
 *
 * @param origin the client's address
 * @param counter takes Kafka's name for the error, or {@link #DROPPED}
 */
record KafkaRefusalLog(String origin, Consumer<String> counter) {
  static final String DROPPED = "CONNECTION_DROPPED";

  private static final Logger LOG = LoggerFactory.getLogger(KafkaListener.class);

  void refused(String what, String clientId, Errors error, String reason) {
    counter.accept(error.name());
    // Each error has a format of its own, so that a flood of one does not hide another.
    LOG.warn(
        "Refused {} from Kafka client '{}' at {} with " + error + ": {}",
        printable(what),
        printable(clientId),
        origin,
        printable(reason));
  }

  void dropped(String reason) {
    counter.accept(DROPPED);
    LOG.warn("Dropping Kafka client {}: {}.", origin, printable(reason));
  }
}

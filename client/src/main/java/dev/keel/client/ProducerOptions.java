package dev.keel.client;

import static java.util.Objects.requireNonNull;

import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A producer's configuration.
 *
 * @param timeout how long a record is retried for
 * @param bufferBytes how much may be unacknowledged, before more is refused as {@code OVERLOADED}
 * @param name the producer's identity for deduplication: records that two producers send under the
 *     same name and sequence number are stored once
 * @param firstSequence the sequence number of a named producer's first record in each topic
 */
public record ProducerOptions(
    Duration timeout, long bufferBytes, @Nullable String name, long firstSequence) {
  /** Brokers remember a producer for a day, which must be far longer than it retries. */
  private static final Duration LONGEST_TIMEOUT = Duration.ofHours(1);

  private static final int MAX_NAME_LENGTH = 1000;

  public static final ProducerOptions DEFAULT =
      new ProducerOptions(Duration.ofMinutes(1), 64 << 20, null, 0);

  public ProducerOptions {
    if (!timeout.isPositive() || timeout.compareTo(LONGEST_TIMEOUT) > 0 || bufferBytes < 1) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "A producer needs a buffer, and a timeout of up to an hour.");
    }
    if (name != null && name.length() > MAX_NAME_LENGTH) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "A producer's name may have up to 1,000 characters.");
    }
    if (firstSequence < 0 || firstSequence > Long.MAX_VALUE / 2) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "A sequence number must be from 0 to 2^62 - 1.");
    }
  }

  public ProducerOptions withTimeout(Duration limit) {
    return new ProducerOptions(limit, bufferBytes, name, firstSequence);
  }

  public ProducerOptions withBufferBytes(long bytes) {
    return new ProducerOptions(timeout, bytes, name, firstSequence);
  }

  /**
   * Lets a later producer take over from one that failed, by sending the same records under the
   * same name and numbers. A named producer stops at its first failure, since a later number would
   * hide the missing record.
   *
   * <p>Off, since only the application can number its records alike twice, and a topic has a
   * limited number of names. Turn it on where a restarted feed must not store a record again. Its
   * cost in throughput was not measured (journal/producers-beyond-the-table.md).
   */
  public ProducerOptions named(String producerName, long sequence) {
    return new ProducerOptions(timeout, bufferBytes, requireNonNull(producerName), sequence);
  }
}

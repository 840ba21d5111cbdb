package dev.keel.gateway.api;

import dev.keel.client.ProducerOptions;
import dev.keel.common.ErrorCode;
import dev.keel.common.Header;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.segment.ProducerId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One request to publish, checked as a whole before any of it is sent.
 *
 * @param idempotentOptions set if the request names a producer and a sequence, so that a retry is
 *     deduplicated
 */
public record PublishRequest(
    String topic, List<NewRecord> records, @Nullable ProducerOptions idempotentOptions) {
  /** About how much memory a record in flight takes, beyond its own bytes. */
  private static final int OVERHEAD_BYTES = 400;

  static PublishRequest in(RoutedRequest request, ProducerOptions options) {
    String topic = TopicEndpoints.nameIn(request);
    RequestFields body = RequestFields.ofBody(request, "records", "producer", "sequence");
    List<NewRecord> records = NewRecordJson.allIn(body);
    Optional<String> producer = body.text("producer");
    Optional<Long> sequence = body.number("sequence");
    if (producer.isPresent() != sequence.isPresent()) {
      throw body.bad("producer", "and 'sequence' go together: give both or neither");
    }
    if (producer.filter(String::isEmpty).isPresent()) {
      throw body.bad("producer", "must not be empty");
    }
    return new PublishRequest(
        topic,
        records,
        producer.map(name -> named(options, name, sequence.orElseThrow())).orElse(null));
  }

  /** A gateway gives each owner its own names, which a republisher's must not be. */
  public static ProducerOptions named(ProducerOptions options, String name, long sequence) {
    if (name.startsWith(ProducerId.REPUBLISHER)) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST,
          "That producer's name is kept for 'keel orphans republish': choose another.");
    }
    return options.named(name, sequence);
  }

  /**
   * A record's headers, from either of their two forms. A copy of a record that was read has both.
   *
   * @param placeOf names one of the record's fields in a refusal
   */
  public static List<Header> headersOf(
      Map<String, String> texts, List<Header> list, UnaryOperator<String> placeOf) {
    if (Math.max(texts.size(), list.size()) > NewRecord.MAX_HEADERS) {
      throw KeelException.refused(
          ErrorCode.TOO_LARGE,
          "'"
              + placeOf.apply("headers")
              + "' are too many: a record may have at most 1,000 headers.");
    }
    if (list.isEmpty()) {
      return Header.listOf(texts);
    }
    if (!texts.isEmpty() && !texts.equals(Header.textsOf(list))) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST,
          "'"
              + placeOf.apply("headers")
              + "' differs from the list of headers: give only one of the two.");
    }
    return list;
  }

  public void requireRecordsWithin(int maxRecordBytes) {
    for (int i = 0; i < records.size(); i++) {
      long size = RecordPacker.sizeOf(records.get(i));
      if (size > maxRecordBytes) {
        throw KeelException.refused(
            ErrorCode.TOO_LARGE,
            "'records[%d]' holds %d bytes, and a record may hold at most %d: send a smaller one."
                .formatted(i, size, maxRecordBytes));
      }
    }
  }

  public long memoryBytes() {
    return records.stream().mapToLong(record -> RecordPacker.sizeOf(record) + OVERHEAD_BYTES).sum();
  }
}

package dev.keel.gateway.api;

import dev.keel.client.ProducerOptions;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.NewRecord;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.segment.ProducerId;
import java.util.List;
import java.util.Optional;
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
    List<NewRecord> records =
        body.objects("records", "key", "keyBase64", "value", "valueBase64", "headers").stream()
            .map(
                record ->
                    new NewRecord(
                        record.bytes("key"), record.bytes("value"), record.textsByName("headers")))
            .toList();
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

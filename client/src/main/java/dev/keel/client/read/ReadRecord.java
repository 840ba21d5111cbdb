package dev.keel.client.read;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.record.RecordScanner;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A record as a reader gets it.
 *
 * @param timestampMillis when a broker took it
 */
public record ReadRecord(
    String topic,
    RecordId id,
    long timestampMillis,
    Bytes key,
    Bytes value,
    Map<String, String> headers) {
  /** For Keel's own use: the records of batches that came straight from a replica. */
  public static List<ReadRecord> unpack(TopicName topic, TopicId topicId, List<Batch> batches) {
    List<ReadRecord> records = new ArrayList<>();
    for (Batch batch : batches) {
      RecordScanner scanner = new RecordScanner(batch.records());
      for (long position = batch.position(); scanner.next(); position++) {
        RecordId id = new RecordId(topicId, scanner.keyHash(), position);
        records.add(
            new ReadRecord(
                topic.value(),
                id,
                batch.timestampMillis(),
                scanner.key(),
                scanner.value(),
                scanner.headers()));
      }
    }
    return records;
  }
}

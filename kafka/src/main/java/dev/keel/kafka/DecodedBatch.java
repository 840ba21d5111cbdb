package dev.keel.kafka;

import dev.keel.client.Producer;
import dev.keel.common.NewRecord;
import dev.keel.protocol.segment.RecordHashes;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A Kafka record batch, as Keel's records.
 *
 * @param fingerprints of its last record, or of all if it {@link #beginsLaterEpoch}
 * @param contents a hash of the records, without their timestamps
 * @param heapBytes about how much heap the records take until they are acknowledged
 */
record DecodedBatch(
    long producerId,
    short epoch,
    int leaderEpoch,
    int baseSequence,
    List<NewRecord> records,
    List<Long> fingerprints,
    long contents,
    RecordHashes hashes,
    int uncompressedBytes,
    long heapBytes) {
  boolean isIdempotent() {
    return producerId >= 0;
  }

  /** All of a producer's epochs share one name, so a later epoch's numbers are higher. */
  long firstNumber() {
    return ((long) epoch << (Integer.SIZE - 1)) + baseSequence;
  }

  long lastNumber() {
    return firstNumber() + records.size() - 1;
  }

  boolean beginsLaterEpoch() {
    return beginsLaterEpoch(epoch, baseSequence);
  }

  static boolean beginsLaterEpoch(short epoch, int baseSequence) {
    return epoch > 0 && baseSequence == 0;
  }

  CompletableFuture<?> sendWith(Producer producer, String topic) {
    return CompletableFuture.allOf(
        records.stream()
            .map(record -> producer.send(topic, record))
            .toArray(CompletableFuture<?>[]::new));
  }
}

package dev.keel.kafka;

import static org.apache.kafka.common.record.internal.RecordBatch.NO_TIMESTAMP;

import dev.keel.client.Producer;
import dev.keel.client.Receipt;
import dev.keel.common.NewRecord;
import dev.keel.protocol.segment.NullMarks;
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

  NullMarks nulls() {
    return NullMarks.of(
        records.size(),
        i -> records.get(i).tombstone(),
        i -> records.get(i).headerList().stream().anyMatch(header -> header.value() == null));
  }

  /**
   * Gives the latest time at which a record was appended. Of a resend that is not known, and
   * Kafka's -1 then confirms the producer's own times, which are kept too.
   */
  CompletableFuture<Long> sendWith(Producer producer, String topic) {
    List<CompletableFuture<Receipt>> receipts =
        records.stream().map(record -> producer.send(topic, record)).toList();
    return CompletableFuture.allOf(receipts.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            stored ->
                receipts.stream()
                    .mapToLong(receipt -> receipt.join().timestampMillis().orElse(NO_TIMESTAMP))
                    .reduce(NO_TIMESTAMP, Math::max));
  }
}

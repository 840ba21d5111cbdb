package dev.keel.kafka;

import dev.keel.common.NewRecord;
import java.util.List;

/**
 * A Kafka record batch, as Keel's records.
 *
 * @param heapBytes about how much heap the records take until they are acknowledged
 */
record DecodedBatch(
    long producerId,
    short epoch,
    int baseSequence,
    List<NewRecord> records,
    int uncompressedBytes,
    long heapBytes) {
  boolean isIdempotent() {
    return producerId >= 0;
  }
}

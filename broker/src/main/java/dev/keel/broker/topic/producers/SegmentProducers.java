package dev.keel.broker.topic.producers;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.ProducerId;
import java.util.Arrays;
import java.util.Map;

/**
 * The last sequence number of each unnamed producer of one sealed segment.
 *
 * @param producers in rising order
 * @param sealedByMillis a time by which it was sealed, or {@link ProducerTable#UNDATED}
 */
@SuppressWarnings("ArrayRecordComponent") // Never changed or compared.
public record SegmentProducers(
    long segment, KeyRange keys, long[] producers, long[] lastSequences, long sealedByMillis) {
  static SegmentProducers of(long segment, KeyRange keys, Map<ProducerId, Long> lastSequences) {
    long[] producers =
        lastSequences.keySet().stream().mapToLong(ProducerId::value).sorted().toArray();
    long[] sequences =
        Arrays.stream(producers)
            .map(producer -> lastSequences.getOrDefault(new ProducerId(producer), 0L))
            .toArray();
    return new SegmentProducers(segment, keys, producers, sequences, ProducerTable.UNDATED);
  }

  /** What it costs, in rows. A look-up visits each segment, so even a small one counts. */
  int weight() {
    return producers.length + 32;
  }

  StepFunction lastSequenceOf(ProducerId producer) {
    int row = Arrays.binarySearch(producers, producer.value());
    return row < 0 ? StepFunction.NONE : StepFunction.over(keys, lastSequences[row]);
  }

  SegmentProducers dated(long millis) {
    return new SegmentProducers(segment, keys, producers, lastSequences, millis);
  }
}

package dev.keel.lab.benchmark.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * How far a member's application has got in each partition. The consumer's own position will not
 * do: it is past records that were fetched but not yet handed over.
 */
final class HandledOffsets {
  private static final class Stretch {
    private long firstUncommitted;
    private ConsumerRecord<?, ?> last;

    Stretch(ConsumerRecord<?, ?> first) {
      this.firstUncommitted = first.offset();
      this.last = first;
    }
  }

  private final Map<TopicPartition, Stretch> stretches = new HashMap<>();

  void handedOver(ConsumerRecord<?, ?> record) {
    var partition = new TopicPartition(record.topic(), record.partition());
    stretches.computeIfAbsent(partition, unused -> new Stretch(record)).last = record;
  }

  /** The offsets that cover all that has been handed over. */
  Map<TopicPartition, OffsetAndMetadata> offsets() {
    var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
    stretches.forEach(
        (partition, stretch) ->
            offsets.put(
                partition,
                new OffsetAndMetadata(stretch.last.offset() + 1, stretch.last.leaderEpoch(), "")));
    return offsets;
  }

  void committed(Map<TopicPartition, OffsetAndMetadata> offsets) {
    offsets.forEach(
        (partition, committed) -> {
          Stretch stretch = stretches.get(partition);
          if (stretch != null) {
            stretch.firstUncommitted = Math.max(stretch.firstUncommitted, committed.offset());
          }
        });
  }

  boolean isCommitted() {
    return stretches.values().stream().allMatch(s -> s.firstUncommitted > s.last.offset());
  }

  void forget(Collection<TopicPartition> partitions) {
    partitions.forEach(stretches::remove);
  }

  /** Forgets everything, and says from where each partition must be read again. */
  Map<TopicPartition, Long> rewind() {
    var starts = new HashMap<TopicPartition, Long>();
    stretches.forEach((partition, stretch) -> starts.put(partition, stretch.firstUncommitted));
    stretches.clear();
    return starts;
  }
}

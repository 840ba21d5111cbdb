package dev.keel.broker.topic.leader;

import dev.keel.broker.topic.producers.NamedProducer;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.RecentBatches.Noted;
import dev.keel.protocol.topic.TopicName;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Notices that a Kafka producer has given up a batch, and goes on under its numbers. KafkaJS does
 * so when its retries have run out, and never begins a new epoch. A new leader waits afresh.
 */
final class AbandonedBatches {
  /** About twice KafkaJS's longest pause between two attempts, with its default settings. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  private static final int MAX_PRODUCERS = 10_000;

  private record Producer(TopicName topic, ProducerId name) {}

  private record Wait(Noted holder, long sinceNanos) {}

  private final SequencedMap<Producer, Wait> waits = new LinkedHashMap<>();

  /** Call it for each batch. Whether another has kept it out for too long, without being resent. */
  boolean isBlockedByOne(TopicName topic, NamedProducer named, Noted batch, long nowNanos) {
    var producer = new Producer(topic, named.name());
    Wait earlier = waits.remove(producer);
    Noted holder = named.recentBatches().rivalOf(batch);
    // A late request may have been resent since, and a restart must remember that batch.
    if (holder == null || !named.recentBatches().hasAllAfter(holder)) {
      return false;
    }
    Wait wait =
        earlier != null && earlier.holder().equals(holder) ? earlier : new Wait(holder, nowNanos);
    if (waits.size() == MAX_PRODUCERS) {
      waits.pollFirstEntry();
    }
    waits.put(producer, wait);
    return nowNanos - wait.sinceNanos() >= PATIENCE_NANOS;
  }
}

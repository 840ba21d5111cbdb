package dev.keel.gateway.api;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.produce.KeelProducer;
import dev.keel.client.internal.produce.NameTerms;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * For each topic, the producer of all requests that name none. They are batched together, and cost
 * each range one entry in its table of producers rather than one for each request. One thread must
 * own it.
 */
public final class SharedProducer {
  /**
   * The buffer is unbounded, since a full one could refuse half of a request. The memory budget
   * refuses whole requests.
   */
  public static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULT.withTimeout(Duration.ofSeconds(8)).withBufferBytes(Long.MAX_VALUE);

  private static final int MAX_TOPICS = 25_000;

  private final InternalClient client;

  /** The one that has been unused for longest comes first. */
  private final SequencedMap<String, KeelProducer> byTopic = new LinkedHashMap<>();

  public SharedProducer(InternalClient client) {
    this.client = client;
  }

  public Producer forTopic(String topic) {
    KeelProducer producer = byTopic.get(topic);
    if (producer == null) {
      makeRoom();
      producer = client.producer(OPTIONS, NameTerms.DEFAULT);
    }
    byTopic.putLast(topic, producer);
    return producer;
  }

  /**
   * A new producer's records could overtake those that the old one has under way, so a busy one
   * stays. The memory budget bounds those. Looking at two for each that is added works them off.
   */
  private void makeRoom() {
    for (int i = 0; i < 2 && byTopic.size() >= MAX_TOPICS; i++) {
      var oldest = byTopic.pollFirstEntry();
      if (oldest.getValue().isIdle()) {
        oldest.getValue().close();
      } else {
        byTopic.putLast(oldest.getKey(), oldest.getValue());
      }
    }
  }
}

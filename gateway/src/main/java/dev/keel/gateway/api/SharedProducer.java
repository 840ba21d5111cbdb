package dev.keel.gateway.api;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.internal.InternalClient;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * The producer of all requests that name none. They are batched together, and cost each range one
 * entry in its table of producers rather than one for each request. One thread must own it.
 */
public final class SharedProducer {
  /**
   * The buffer is unbounded, since a full one could refuse half of a request. The memory budget
   * refuses whole requests.
   */
  public static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULT.withTimeout(Duration.ofSeconds(8)).withBufferBytes(Long.MAX_VALUE);

  /** A producer remembers each topic name that it has tried, so it is replaced after this many. */
  private static final int MAX_TOPICS_TRIED = 50_000;

  private final InternalClient client;
  private final Set<String> topicsTried = new HashSet<>();
  private Producer producer;

  public SharedProducer(InternalClient client) {
    this.client = client;
    this.producer = client.producer(OPTIONS);
  }

  public Producer forTopic(String topic) {
    if (topicsTried.size() == MAX_TOPICS_TRIED) {
      topicsTried.clear();
      producer.close();
      producer = client.producer(OPTIONS);
    }
    topicsTried.add(topic);
    return producer;
  }
}

package dev.keel.lab.benchmark.kafka;

import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Counts the look-ups and failed requests that Kafka's clients let an application see. */
final class ExtraRequests {
  static final String COUNTED =
      "a lower bound: metadata responses, retried batches, failed commits, and connections that"
          + " were lost or refused. The clients do not tell of coordinator look-ups, or of refused"
          + " fetches and heartbeats";

  private final LongAdder count = new LongAdder();

  /** A client tells of each metadata response to a serializer that listens. */
  final class KeySerializer extends ByteArraySerializer implements ClusterResourceListener {
    @Override
    public void onUpdate(ClusterResource cluster) {
      add();
    }
  }

  final class KeyDeserializer extends ByteBufferDeserializer implements ClusterResourceListener {
    @Override
    public void onUpdate(ClusterResource cluster) {
      add();
    }
  }

  void watch(Producer<?, ?> producer) {
    MetricHook.into(producer.metrics(), "record-retry-total", this::add);
    MetricHook.into(producer.metrics(), "connection-close-total", this::add);
  }

  void watch(Consumer<?, ?> consumer) {
    MetricHook.into(consumer.metrics(), "connection-close-total", this::add);
  }

  void add() {
    count.increment();
  }

  long total() {
    return count.sum();
  }
}

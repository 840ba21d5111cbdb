package dev.keel.lab.benchmark.kafka;

import java.util.Map;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.MetricConfig;
import org.apache.kafka.common.metrics.Quota;
import org.jspecify.annotations.Nullable;

/**
 * Runs an action on a client's own thread whenever it records one of its metrics. The clients have
 * no such hook, but they look for a metric's quota each time that they record it.
 */
final class MetricHook extends MetricConfig {
  private final Runnable action;

  private MetricHook(Runnable action) {
    this.action = action;
  }

  static void into(Map<MetricName, ? extends Metric> metrics, String name, Runnable action) {
    // The metrics of a single topic or broker have a second tag, beside the client's id.
    var metric =
        metrics.values().stream()
            .filter(m -> m.metricName().name().equals(name) && m.metricName().tags().size() == 1)
            .findAny()
            .orElseThrow(() -> new IllegalStateException("Kafka's client has no metric " + name));
    ((KafkaMetric) metric).config(new MetricHook(action));
  }

  @Override
  public @Nullable Quota quota() {
    action.run();
    return null;
  }
}

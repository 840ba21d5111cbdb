package dev.keel.broker.monitoring;

import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** A broker's metrics. They belong to the process, and so outlive a restart within it. */
public record BrokerMetrics(TrafficMetrics traffic, EventMetrics events, StateMetrics state) {
  public static BrokerMetrics in(PrometheusRegistry registry) {
    MetricFactory factory = new MetricFactory(registry);
    return new BrokerMetrics(
        new TrafficMetrics(factory), new EventMetrics(factory), new StateMetrics(factory));
  }
}

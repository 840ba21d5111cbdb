package dev.keel.lab.cluster.scenario.monitoring;

import static java.util.stream.Collectors.joining;

import dev.keel.lab.cluster.harness.SimCluster;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Label;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** One scrape of every running broker. */
final class Gauges {
  private Gauges() {}

  /** The sums over the brokers, by a gauge's name and its labels' values, with spaces between. */
  static Map<String, Double> of(SimCluster cluster) {
    Map<String, Double> sums = new HashMap<>();
    cluster.brokers().stream()
        .filter(broker -> broker.machine().isRunning())
        .flatMap(broker -> broker.scrape().stream())
        .forEach(
            metric -> {
              for (var point : metric.getDataPoints()) {
                if (point instanceof GaugeDataPointSnapshot gauge) {
                  String name =
                      Stream.concat(
                              Stream.of(metric.getMetadata().getName()),
                              gauge.getLabels().stream().map(Label::getValue))
                          .collect(joining(" "));
                  sums.merge(name, gauge.getValue(), Double::sum);
                }
              }
            });
    return sums;
  }
}

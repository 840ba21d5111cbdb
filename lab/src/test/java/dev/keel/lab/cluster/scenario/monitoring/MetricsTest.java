package dev.keel.lab.cluster.scenario.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MetricsTest {
  private static final Duration A_WHILE = Duration.ofSeconds(5);

  private final SimCluster cluster = new SimCluster(1, 4, StorageSettings.DEFAULT);

  @Test
  void eachRecordIsCountedOnceOnItsWayInAndOut() {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1", "a2", "a3");
    cluster.readValues("arrivals", Start.EARLIEST);

    assertThat(total("keel_produced_records")).isEqualTo(3);
    assertThat(total("keel_delivered_records")).isEqualTo(3);
    assertThat(total("keel_topics")).isEqualTo(1);
    assertThat(total("keel_under_replicated_segments")).isZero();
    assertThat(total("keel_peer_suspicions")).isZero();
    assertThat(total("keel_seals")).isZero();
  }

  @Test
  void aKilledWriterShowsAsElectionsASealAndARepair() {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1");

    cluster.writerOf("arrivals").machine().kill();
    cluster.publish("arrivals", "a2");

    assertThat(total("keel_peer_suspicions")).isPositive();
    assertThat(series("keel_elections").get("leader_failed")).isPositive();
    assertThat(series("keel_seals").get("writer_failed")).isEqualTo(1);
    assertThat(total("keel_under_replicated_segments")).isPositive();

    cluster.runFor(SimBroker.LOST_AFTER.multipliedBy(3));

    assertThat(total("keel_rereplicated_copies")).isEqualTo(1);
    assertThat(total("keel_under_replicated_segments")).isZero();
  }

  @Test
  void aGroupLagsUntilItCommits() {
    cluster.createTopic("arrivals");
    var member =
        cluster.await(cluster.client().join("billing", List.of("arrivals"), Start.EARLIEST));
    cluster.publish("arrivals", "a1", "a2");
    var delivery = cluster.await(member.poll(10, A_WHILE));
    cluster.runFor(A_WHILE);

    assertThat(series("keel_group_lag_seconds").get("billing")).isBetween(5.0, 7.0);
    assertThat(series("keel_group_lag_records")).containsEntry("billing", 2.0);

    cluster.await(member.commit(delivery.cursor()));
    cluster.runFor(A_WHILE);

    assertThat(series("keel_group_lag_seconds")).isEmpty();
  }

  @Test
  void aBrokerShowsOnlyTheTenGroupsThatLagMost() {
    cluster.createTopic("arrivals");
    for (int i = 0; i < 100; i++) {
      cluster.await(cluster.client().join("group-" + i, List.of("arrivals"), Start.EARLIEST));
    }
    cluster.publish("arrivals", "a1");

    assertThat(series("keel_group_lag_seconds")).hasSizeBetween(10, 10 * cluster.brokers().size());
  }

  @Test
  void aSilentMemberIsCountedWhenItExpires() {
    cluster.createTopic("arrivals");
    SimClient client = cluster.newClient();
    cluster.await(client.keel().join("billing", List.of("arrivals"), Start.EARLIEST));

    client.machine().kill();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(total("keel_expired_members")).isEqualTo(1);
  }

  private double total(String name) {
    return series(name).values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** The sums over the running brokers, by the value of the first label. */
  private Map<String, Double> series(String name) {
    Map<String, Double> sums = new HashMap<>();
    cluster.brokers().stream()
        .filter(broker -> broker.machine().isRunning())
        .flatMap(broker -> broker.scrape().stream())
        .filter(metric -> metric.getMetadata().getName().equals(name))
        .flatMap(metric -> metric.getDataPoints().stream())
        .forEach(
            point ->
                sums.merge(
                    point.getLabels().isEmpty() ? "" : point.getLabels().getValue(0),
                    point instanceof GaugeDataPointSnapshot gauge
                        ? gauge.getValue()
                        : ((CounterDataPointSnapshot) point).getValue(),
                    Double::sum));
    return sums;
  }
}

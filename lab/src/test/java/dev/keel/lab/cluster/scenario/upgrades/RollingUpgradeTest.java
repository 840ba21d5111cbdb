package dev.keel.lab.cluster.scenario.upgrades;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.lab.cluster.simulation.faults.ClientHosts;
import dev.keel.lab.cluster.traffic.ClientRole;
import dev.keel.lab.cluster.traffic.HostClients;
import dev.keel.lab.cluster.traffic.RecordContents;
import dev.keel.lab.cluster.traffic.Traffic;
import dev.keel.lab.cluster.traffic.TrafficMix;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.result.Failure;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Brokers are restarted one by one, as a build that speaks one more feature level. */
class RollingUpgradeTest {
  private static final int OLD_LEVEL = VersionRange.FEATURE_LEVELS.highest();
  private static final VersionRange NEXT_BUILD = new VersionRange(OLD_LEVEL, OLD_LEVEL + 1);

  private final SimCluster cluster = new SimCluster(1, 4, StorageSettings.DEFAULT);
  private final Producer producer = cluster.client().producer();
  private Duration longestBilling = Duration.ZERO;

  @Test
  void anUpgradeUnderLoadBreaksNoPromiseAndStallsNobodyForASecond() {
    HistoryRecorder recorder = new HistoryRecorder(() -> cluster.world().now().toNanos());
    ClientHosts hosts =
        new ClientHosts(
            cluster,
            recorder,
            new TrafficMix(
                new LinkedHashMap<>(Map.of("arrivals", TopicSettings.DEFAULT.withMinRanges(4))),
                new RecordContents(16, 200, 10),
                List.of("billing"),
                ofMillis(500),
                ofSeconds(5),
                50,
                false));
    Traffic traffic = hosts.traffic();
    cluster.runUntil(traffic.createTopics());
    traffic.begin();
    hosts.open(
        List.of(
            new ClientRole.Feeding(ofSeconds(20)),
            new ClientRole.Browsing(),
            new ClientRole.Billing(0),
            new ClientRole.BillingByToken(0)));
    List<KeyedLoad> feeds = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      cluster.createTopic("topic-" + i);
      feeds.add(new KeyedLoad(cluster, "topic-" + i, 1, 4).at(20));
    }
    cluster.createTopic("probe");
    GroupConsumer member =
        cluster.await(cluster.client().join("probing", List.of("probe"), Start.EARLIEST));

    for (SimBroker broker : cluster.brokers()) {
      broker.stop();
      billUntil(member, () -> !broker.machine().isRunning());
      broker.install(NEXT_BUILD);
      broker.start();
      Duration rejoined = cluster.world().now().plusSeconds(5);
      billUntil(member, () -> cluster.world().now().compareTo(rejoined) > 0);
      cluster.awaitStatus(status -> status.underReplicated() == 0);
    }
    assertThat(featureLevel()).isEqualTo(OLD_LEVEL);
    CompletableFuture<Integer> upgraded = cluster.admin().upgradeCluster();
    billUntil(member, upgraded::isDone);

    assertThat(upgraded).isCompletedWithValue(OLD_LEVEL + 1);
    cluster.runUntil(traffic.calm());
    cluster.runUntil(() -> hosts.hostClients().stream().allMatch(HostClients::isIdle));
    cluster.runUntil(traffic.drain());
    cluster.runUntil(traffic.audit());
    Duration longestWait =
        feeds.stream().map(KeyedLoad::longestWait).max(Duration::compareTo).orElseThrow();
    System.out.printf(
        "Longest produce: %s. Longest from a send to its commit: %s.%n",
        longestWait, longestBilling);
    assertThat(recorder.history().check().violations()).isEmpty();
    assertThat(longestWait).isLessThan(ofSeconds(1));
    assertThat(longestBilling).isLessThan(ofSeconds(1));
    feeds.forEach(KeyedLoad::audit);
  }

  @Test
  void theLevelStaysWhileOneBrokerRunsTheOldBuildAndTheOthersMayGoBack() {
    SimBroker old = cluster.brokers().getLast();
    cluster.othersThan(old).forEach(broker -> restartAs(broker, NEXT_BUILD));

    Failure refusal = cluster.awaitFailure(cluster.admin().upgradeCluster());

    assertThat(refusal.message()).contains(old.toString());
    cluster.othersThan(old).forEach(broker -> restartAs(broker, VersionRange.FEATURE_LEVELS));
    assertThat(cluster.await(cluster.admin().upgradeCluster())).isEqualTo(OLD_LEVEL);
  }

  @Test
  void afterTheUpgradeTheOldBuildRefusesToStartOrToJoin() {
    cluster.brokers().forEach(broker -> restartAs(broker, NEXT_BUILD));
    cluster.await(cluster.admin().upgradeCluster());
    cluster.runFor(ofSeconds(2));
    SimBroker broker = cluster.brokers().getFirst();

    broker.install(VersionRange.FEATURE_LEVELS);
    assertThatThrownBy(broker::restart)
        .hasMessageContaining("has feature level " + (OLD_LEVEL + 1));

    restartAs(broker, NEXT_BUILD);
    cluster.addBroker();
    assertThatThrownBy(() -> cluster.runFor(ofSeconds(10)))
        .hasStackTraceContaining("had to stop: The build of broker broker-4 speaks feature level");
  }

  /** Times one record after another, from its send to its commit. */
  private void billUntil(GroupConsumer member, BooleanSupplier condition) {
    do {
      Duration began = cluster.world().now();
      cluster.await(producer.send("probe", "key", "value"));
      Delivery delivery;
      do {
        delivery = cluster.await(member.poll(1, ofSeconds(5)));
      } while (delivery.records().isEmpty());
      cluster.await(member.commit(delivery.cursor()));
      longestBilling = Collections.max(List.of(longestBilling, cluster.world().now().minus(began)));
    } while (!condition.getAsBoolean());
  }

  private void restartAs(SimBroker broker, VersionRange build) {
    broker.install(build);
    broker.restart();
    cluster.runFor(ofSeconds(3));
    cluster.awaitStatus(status -> status.underReplicated() == 0);
  }

  private int featureLevel() {
    return cluster.await(cluster.admin().freshView()).map().featureLevel();
  }
}

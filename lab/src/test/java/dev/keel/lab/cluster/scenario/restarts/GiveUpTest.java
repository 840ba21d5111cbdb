package dev.keel.lab.cluster.scenario.restarts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.client.internal.admin.GiveUpPlan;
import dev.keel.gateway.json.ClusterJson;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.DiskId;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** All brokers lose power, and one does not return. */
class GiveUpTest {
  private final SimCluster cluster = new SimCluster(1);
  private final SimBroker absent = cluster.brokers().getLast();
  private final List<SimBroker> survivors = cluster.othersThan(absent);
  private final DiskId absentDisk =
      cluster.await(cluster.admin().view()).map().brokerNamed(absent.id()).orElseThrow().disk();

  GiveUpTest() {
    cluster.createTopic("arrivals");
    cluster.publish("arrivals", "a1", "a2");
    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    survivors.forEach(SimBroker::start);
    cluster.awaitStatus(status -> !status.view().awaitedDisks().isEmpty());
  }

  @Test
  void theStatusAndAMetricNameTheAwaitedBrokerUntilItReturns() {
    cluster.runFor(Duration.ofMinutes(1));

    ClusterStatus status = cluster.await(cluster.admin().clusterStatus());
    assertThat(status.vnodes()).isEmpty();
    assertThat(ClusterJson.of(status).problems().getFirst().toString())
        .contains("wait for: broker-2.", "keel cluster give-up");
    assertThat(awaitedByMetric()).containsExactly("broker-2");

    absent.start();
    cluster.awaitStatus(now -> ClusterJson.of(now).problems().isEmpty());
    assertThat(awaitedByMetric()).isEmpty();
    assertThatNothingIsLost();
  }

  @Test
  void withoutAcceptingLossTheCommandOnlySaysWhatIsAtRisk() {
    GiveUpPlan plan = cluster.await(giveUp(false, "broker-2"));
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(plan.awaited()).extracting(Broker::id).containsExactly(absent.id());
    assertThat(plan.groups()).hasSize(5);
    assertThat(plan.groupsWithoutMajority()).isEmpty();
    assertThat(cluster.await(cluster.admin().clusterStatus()).vnodes()).isEmpty();
  }

  @Test
  void givingTheDiskUpEndsTheWaitForGood() {
    cluster.giveUp(absent);
    cluster.awaitStatus(ClusterStatus::isServing);

    survivors.forEach(broker -> broker.machine().cutPower());
    survivors.forEach(SimBroker::start);

    cluster.awaitStatus(status -> status.isServing() && status.view().awaitedDisks().isEmpty());
    assertThatNothingIsLost();
  }

  @Test
  void aGivenUpBrokerThatNeverReturnsLeavesTheRoster() {
    cluster.giveUp(absent);
    cluster.addBroker();

    cluster.awaitStatus(status -> status.view().map().broker(absentDisk).isEmpty());

    assertThatNothingIsLost();
  }

  @Test
  void anEmptyBrokerUnderItsIdEndsTheWaitToo() {
    absent.machine().wipe();
    absent.start();

    cluster.awaitStatus(status -> status.underReplicated() == 0);
    assertThatNothingIsLost();
  }

  @Test
  void aDiskThatReturnsAfterItWasGivenUpJoinsAsAnEmptyOne() {
    cluster.giveUp(absent);
    cluster.awaitStatus(ClusterStatus::isServing);

    absent.start();

    ClusterStatus status = cluster.awaitStatus(now -> ClusterJson.of(now).problems().isEmpty());
    assertThat(status.view().map().uses(absentDisk)).isFalse();
    assertThat(absent.timesQuarantined()).isOne();
    assertThatNothingIsLost();
  }

  @Test
  void aRunningBrokerAndAnUnknownOneAreRefused() {
    assertThat(cluster.awaitFailure(giveUp(true, "broker-1")).message()).contains("is running");
    assertThat(cluster.awaitFailure(giveUp(true, "broker-2", "gamma")).message())
        .contains("no broker 'gamma'");
    assertThat(cluster.await(cluster.admin().freshView()).emptyDisks()).isEmpty();
  }

  @Test
  void halfOfTheDisksCannotBeGivenUp() {
    cluster.giveUp(absent);
    survivors.getLast().machine().kill();
    cluster.awaitAnswer(
        cluster.admin()::freshView,
        view -> view.map().rosterDisks().stream().filter(view::isUp).count() == 1);

    assertThat(cluster.awaitFailure(giveUp(true, "broker-1")).message())
        .contains("keel cluster recover");
  }

  private CompletableFuture<GiveUpPlan> giveUp(boolean acceptLoss, String... names) {
    return cluster.admin().giveUps().ofBrokers(List.of(names), acceptLoss);
  }

  private List<String> awaitedByMetric() {
    return survivors.stream()
        .flatMap(broker -> broker.scrape().stream())
        .filter(metric -> metric.getMetadata().getName().equals("keel_awaited_broker"))
        .<DataPointSnapshot>flatMap(metric -> metric.getDataPoints().stream())
        .map(point -> point.getLabels().get("broker"))
        .distinct()
        .toList();
  }

  private void assertThatNothingIsLost() {
    cluster.publish("arrivals", "a3");
    assertThat(cluster.readValues("arrivals", Start.EARLIEST)).containsExactly("a1", "a2", "a3");
  }
}

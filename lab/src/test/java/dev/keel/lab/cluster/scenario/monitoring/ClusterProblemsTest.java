package dev.keel.lab.cluster.scenario.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.gateway.json.ClusterJson;
import dev.keel.gateway.json.ClusterProblem;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterProblemsTest {
  private final SimCluster cluster = new SimCluster(1);

  @Test
  void aBrokerIsReportedDownThenLostAndThenNotAtAll() {
    SimBroker broker = cluster.brokers().getLast();
    cluster.createTopic("arrivals");
    cluster.awaitStatus(status -> problems(status).isEmpty());

    broker.machine().kill();
    ClusterStatus down =
        cluster.awaitStatus(
            status -> status.isServing() && reports(status, "are down: " + broker.id()));

    assertThat(problems(down)).hasSize(2).last().asString().contains("lack a complete replica");

    cluster.awaitStatus(status -> reports(status, "are lost: " + broker.id()));
    broker.start();
    cluster.awaitStatus(status -> problems(status).isEmpty());
  }

  @Test
  void aMinoritySaysThatItIsOnlyOneSide() {
    cluster.othersThan(cluster.brokers().getFirst()).forEach(broker -> broker.machine().kill());

    ClusterStatus status = cluster.awaitStatus(each -> each.view().inMinority());

    assertThat(problems(status).getFirst()).contains("only its side");
    assertThat(problems(status).get(1)).contains("have no leader");
  }

  @Test
  void anOperatorWhoseOnlySeedIsCutOffIsShownTheMajoritysSide() {
    SimBroker alone = cluster.brokers().getFirst();
    cluster.isolate(alone);
    cluster.runFor(Duration.ofSeconds(6));

    ClusterStatus status = statusThrough(cluster, alone);

    assertThat(status.isServing()).isTrue();
    assertThat(problems(status).getFirst()).isEqualTo("Brokers that are down: broker-0.");
  }

  @Test
  void aVnodeWhoseLeaderIsOnTheOtherSideOfAPartitionIsNotServing() {
    SimCluster five = new SimCluster(1, 5, StorageSettings.DEFAULT);
    ClusterMap map = five.awaitStatus(each -> problems(each).isEmpty()).view().map();
    List<SimBroker> minority =
        map.replicasOf(map.ring().vnodes().getFirst().id()).stream()
            .limit(2)
            .map(five::withDisk)
            .toList();
    List<SimBroker> majority =
        five.brokers().stream().filter(each -> !minority.contains(each)).toList();
    five.world()
        .partition(
            minority.stream().map(SimBroker::machine).toList(),
            majority.stream().map(SimBroker::machine).toList());
    five.runFor(Duration.ofSeconds(6));

    for (SimBroker seed : five.brokers()) {
      ClusterStatus status = statusThrough(five, seed);

      assertThat(status.view().inMinority()).isFalse();
      assertThat(problems(status).getFirst()).contains("have no leader");
      assertThat(ClusterJson.of(status).brokers()).allMatch(each -> each.up() || each.leads() == 0);
    }
  }

  private static ClusterStatus statusThrough(SimCluster cluster, SimBroker seed) {
    return cluster.await(
        cluster.newClient(List.of(seed.address())).keel().clusterAdmin().clusterStatus());
  }

  private static boolean reports(ClusterStatus status, String text) {
    return problems(status).stream().anyMatch(problem -> problem.contains(text));
  }

  private static List<String> problems(ClusterStatus status) {
    return ClusterJson.of(status).problems().stream().map(ClusterProblem::problem).toList();
  }
}

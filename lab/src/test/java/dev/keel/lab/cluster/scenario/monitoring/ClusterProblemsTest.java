package dev.keel.lab.cluster.scenario.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.gateway.json.ClusterJson;
import dev.keel.gateway.json.ClusterProblem;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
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

  private static boolean reports(ClusterStatus status, String text) {
    return problems(status).stream().anyMatch(problem -> problem.contains(text));
  }

  private static List<String> problems(ClusterStatus status) {
    return ClusterJson.of(status).problems().stream().map(ClusterProblem::problem).toList();
  }
}

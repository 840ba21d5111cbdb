package dev.keel.lab.cluster.scenario.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.result.Failure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group's skip is one request to each of its topics, and only some may succeed. */
class PartialSkipTest {
  private final SecuredCluster secured = new SecuredCluster(3);
  private final SimCluster cluster = secured.cluster;

  @BeforeEach
  void joinTwoTopics() {
    List<String> topics = List.of("arrivals", "departures");
    topics.forEach(cluster::createTopic);
    cluster.await(cluster.client().join("billing", topics, Start.EARLIEST));
  }

  @Test
  void itIsNotCalledRefusedAndSaysWhereItHolds() {
    Failure failure = skipAsAdministratorOf("departures");

    assertThat(failure.code()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(failure.isRefusal()).isFalse();
    assertThat(failure.message()).contains("now passes what is missing in departures");
  }

  @Test
  void unlessEveryTopicHasRefused() {
    assertThat(skipAsAdministratorOf("other").isRefusal()).isTrue();
  }

  private Failure skipAsAdministratorOf(String topic) {
    String secret = secured.create("tenant", "admin:group:billing", "admin:topic:" + topic);
    cluster.runFor(SecuredCluster.SPREAD);
    var admin = cluster.newClient(cluster.seeds(), secret).keel().clusterAdmin();
    return cluster.awaitFailure(admin.skipForGroup("billing"));
  }
}

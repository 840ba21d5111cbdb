package dev.keel.lab.cluster.scenario.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.gateway.api.HttpApi;
import dev.keel.gateway.http.HttpRoute;
import dev.keel.gateway.http.RoutedRequest;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.CountDeletions;
import dev.keel.protocol.wire.TopicRequest.CreateTopic;
import dev.keel.runtime.access.Authenticator;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** All the topics have one vnode. */
class CreateTopicTest {
  private final SimCluster cluster = new SimCluster(new World(1), 3, 1, StorageSettings.DEFAULT);

  @Test
  void theDeletionOfAnotherTopicDoesNotGetInTheWay() {
    cluster.createTopic("berths");
    var name = new TopicName("arrivals");
    var raw = new RawClient(cluster);
    var leader = cluster.leaderFor("arrivals");
    long deletions = cluster.await(raw.send(leader, new CountDeletions(name))).deletions();

    cluster.await(cluster.admin().deleteTopic("berths"));

    cluster.await(raw.send(leader, new CreateTopic(name, TopicSettings.DEFAULT, deletions, null)));
  }

  @Test
  void anHttpPutSaysThatTheVnodeIsFull() {
    for (int i = 0; i < 29; i++) {
      cluster.createTopic("wide-" + i, TopicSettings.DEFAULT.withMinRanges(1024));
    }
    HttpRoute put =
        HttpApi.routes(cluster.client(), () -> true, Optional::empty, Runnable::run).stream()
            .filter(route -> route.method().equals("PUT"))
            .findFirst()
            .orElseThrow();
    var request =
        new RoutedRequest(
            Map.of("topic", "arrivals"),
            Map.of(),
            Bytes.utf8("{\"minRanges\":1024}"),
            Authenticator.disabled().authenticate(null, "test"));

    var failure = cluster.awaitFailure(put.handler().apply(request).answer());

    assertThat(failure.code()).isEqualTo(ErrorCode.CONFLICT);
    assertThat(failure.message()).contains("as many ranges");
  }
}

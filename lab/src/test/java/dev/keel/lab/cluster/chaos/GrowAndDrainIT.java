package dev.keel.lab.cluster.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keel.common.TopicSettings;
import dev.keel.lab.checker.Verdict;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.protocol.cluster.Broker;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Under load, two brokers join three, and then two of the first three are removed and killed. */
class GrowAndDrainIT {
  @Test
  void everyPromiseOutlivesTheReplacementOfMostBrokers() throws Exception {
    try (RecordedLoad play =
        new RecordedLoad(TopicSettings.DEFAULT.withMinRanges(4).withSegments(16 << 10, 60_000))) {
      play.startThreeMembers();
      play.clients.awaitProgress();
      DevClusterFixture.Broker first = play.cluster.brokers().get(1);
      DevClusterFixture.Broker second = play.cluster.brokers().get(2);
      assertThat(play.cluster.keel("cluster", "drain", first.id()).sentence(1))
          .contains("nowhere to go");

      startBroker(play.cluster, 3);
      startBroker(play.cluster, 4);
      RecordedLoad.TIMEOUT.until("five brokers served", () -> roster(play).size() == 5);
      assertThat(roster(play)).filteredOn(broker -> broker.zone() != null).hasSize(2);

      HttpRequest drain =
          HttpRequest.newBuilder(
                  URI.create("http://" + first.http() + "/v1/brokers/" + second.id() + "/drain"))
              .POST(HttpRequest.BodyPublishers.noBody())
              .build();
      try (HttpClient http = HttpClient.newHttpClient()) {
        String begun = http.send(drain, HttpResponse.BodyHandlers.ofString()).body();
        assertThat(new ObjectMapper().readTree(begun).get("state").asText()).isEqualTo("draining");
      }
      assertThat(play.cluster.keel("cluster", "drain", first.id()).stdout()).contains("is drained");
      for (DevClusterFixture.Broker broker : List.of(first, second)) {
        assertThat(play.cluster.keel("cluster", "remove", broker.id()).stdout())
            .contains("is off the roster");
      }
      play.cluster.kill(1);
      play.cluster.kill(2);
      play.clients.awaitProgress();

      RecordedLoad.TIMEOUT.until("three brokers were left", () -> roster(play).size() == 3);
      play.finish();
      Verdict verdict = play.check();
      assertThat(verdict.violations()).isEmpty();
    }
  }

  private static void startBroker(DevClusterFixture cluster, int index) {
    cluster.launch(
        "broker",
        "--data",
        "added-" + index,
        "--zone",
        "rack-" + index,
        "--listen",
        cluster.sandbox().ports().address(2 * index),
        "--seeds",
        cluster.servers());
  }

  private static List<Broker> roster(RecordedLoad play) {
    return play.keel
        .clusterAdmin()
        .clusterStatus()
        .thenApply(status -> status.view().map().roster())
        .exceptionally(busy -> List.of())
        .join();
  }
}

package dev.keel.lab.cluster.scenario.producing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.ProducerOptions;
import dev.keel.client.Receipt;
import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The network holds a named producer's claim until its topic has been deleted and made again. */
class LateClaimTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(1);

  /** In the control, the claim arrives before the deletion. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDoesNotStopTheNameInTheNewTopic(boolean late) {
    cluster.createTopic(TOPIC);
    SimClient cutOff = cluster.newClient();
    cluster.await(send(cutOff.keel(), 0, "a0"));
    cluster.await(send(cluster.client(), 1, "a1"));
    cluster.world().cut(cutOff.machine(), cluster.leaderFor(TOPIC).machine());
    cluster.awaitFailure(send(cutOff.keel(), 2, "a2"));
    cluster.await(send(cluster.client(), 2, "a2"));
    if (!late) {
      heal();
    }
    cluster.await(cluster.admin().deleteTopic(TOPIC));
    cluster.createTopic(TOPIC);
    cluster.await(send(cluster.client(), 0, "b0"));
    heal();

    CompletableFuture<Receipt> second = send(cluster.client(), 1, "b1");
    cluster.runUntil(second::isDone);

    assertThat(second).as("the new topic's second record").isCompleted();
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("b0", "b1");
  }

  private void heal() {
    cluster.world().heal();
    cluster.runFor(Duration.ofSeconds(1));
  }

  /** As the HTTP gateway does, it makes a producer for each request. */
  private static CompletableFuture<Receipt> send(
      InternalClient client, long sequence, String value) {
    return client
        .producer(ProducerOptions.DEFAULT.named("berth-7", sequence))
        .send(TOPIC, "a", value);
  }
}

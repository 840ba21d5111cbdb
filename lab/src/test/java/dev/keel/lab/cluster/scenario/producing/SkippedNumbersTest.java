package dev.keel.lab.cluster.scenario.producing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Receipt;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.result.Failure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A named producer's record is called a duplicate only if it is stored. */
class SkippedNumbersTest {
  private static final String TOPIC = "arrivals";

  private final SimCluster cluster = new SimCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNumberThatWasSkippedIsNotAcknowledged(boolean sealed) {
    cluster.createTopic(TOPIC);
    cluster.await(sendAlone(0, "a0"));
    cluster.await(sendAlone(2, "a2"));
    if (sealed) {
      cluster.await(cluster.admin().split(TOPIC, Bytes.utf8("a")));
    }

    assertCannotTell(sendAlone(1, "a1"));
    cluster.await(sendAlone(2, "a2"));
    assertThat(stored()).containsExactly("a0", "a2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProducerThatWasOvertakenUnderWayIsNotAcknowledged(boolean sealed) {
    cluster.createTopic(TOPIC);
    Producer slow = from(0);
    cluster.await(slow.send(TOPIC, "a", "a0"));
    cluster.await(sendAlone(2, "a2"));
    if (sealed) {
      cluster.await(cluster.admin().split(TOPIC, Bytes.utf8("a")));
    }

    assertCannotTell(slow.send(TOPIC, "a", "a1"));
    assertThat(stored()).containsExactly("a0", "a2");
  }

  @Test
  void producersThatSkippedNothingMayBeRepeatedFromTheStart() {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(8));
    List<String> values = List.of("a0", "b1", "c2", "d3", "a4", "e5");
    for (int pass = 0; pass < 2; pass++) {
      for (int i = 0; i < values.size(); i++) {
        cluster.await(sendAlone(i, values.get(i)));
        cluster.runFor(Duration.ofMillis(100));
      }
    }

    assertThat(stored()).containsExactlyInAnyOrderElementsOf(values);
  }

  @Test
  void soMayOneThatWasSilentForHours() {
    cluster.createTopic(TOPIC);
    Producer producer = from(0);
    cluster.await(producer.send(TOPIC, "a", "a0"));
    // Hours pass quickly while no broker runs.
    cluster.brokers().forEach(SimBroker::stop);
    cluster.runFor(Duration.ofHours(3));
    cluster.brokers().forEach(SimBroker::start);
    cluster.publish(TOPIC, "a-other");
    cluster.await(producer.send(TOPIC, "a", "a1"));

    cluster.await(sendAlone(0, "a0"));

    assertThat(stored()).containsExactly("a0", "a-other", "a1");
  }

  @Test
  void aNamedProducerCarriesOnInATopicThatWasMadeAgain() {
    cluster.createTopic(TOPIC);
    Producer producer = from(0);
    cluster.await(producer.send(TOPIC, "a", "a0"));
    cluster.await(cluster.admin().deleteTopic(TOPIC));
    cluster.createTopic(TOPIC);

    cluster.await(producer.send(TOPIC, "a", "a1"));

    cluster.await(sendAlone(1, "a1"));
    assertThat(stored()).containsExactly("a1");
  }

  private void assertCannotTell(CompletableFuture<Receipt> sent) {
    assertThat(cluster.awaitFailure(sent))
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.CONFLICT, Outcome.UNKNOWN);
  }

  private CompletableFuture<Receipt> sendAlone(long sequence, String value) {
    try (Producer producer = from(sequence)) {
      return producer.send(TOPIC, value.substring(0, 1), value);
    }
  }

  private Producer from(long sequence) {
    return cluster.client().producer(ProducerOptions.DEFAULT.named("berth-7", sequence));
  }

  private List<String> stored() {
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }
}

package dev.keel.lab.cluster.scenario.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.common.Cursor;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.TopicRequest.CheckAcknowledged;
import dev.keel.protocol.wire.TopicRequest.DeleteTopic;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import dev.keel.protocol.wire.TopicRequest.Resolve;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** There is no fault, but at every instant some range of the topic is being sealed. */
class RollingTopicTest {
  private static final String TOPIC = "arrivals";
  private static final String PADDING = " " + Incompressible.text(400);

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
  private final RawClient client = new RawClient(cluster);
  private final Producer producer = cluster.client().producer();
  private final List<String> acknowledged = new ArrayList<>();
  private TopicDescription topic;
  private boolean feeding = true;

  @BeforeEach
  void keepTheSegmentsRolling() {
    topic =
        cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(64).withSegments(1024, 0));
    cluster.brokers().forEach(each -> each.machine().drive().slowFlushesBy(Duration.ofMillis(30)));
    feed(0);
    cluster.runFor(Duration.ofSeconds(1));
  }

  @Test
  void latestIsAfterAllThatWasAcknowledgedAndBeforeAllThatIsSentLater() {
    List<String> before = List.copyOf(acknowledged);

    StepFunction latest = ask(new Resolve(topic.name(), new StartPosition.Latest())).positions();

    feeding = false;
    cluster.publish(TOPIC, "later");
    Cursor cursor = new DecodedCursor(Map.of(topic.id(), latest), null);
    assertThat(cluster.readValues(TOPIC, Start.from(cursor)))
        .contains("later")
        .doesNotContainAnyElementsOf(before);
  }

  @Test
  void aStartFromATimeIsFound() {
    var start = new StartPosition.At(cluster.world().wallMillis() - 500);

    assertThat(ask(new Resolve(topic.name(), start)).positions().highest()).isPositive();
  }

  @Test
  void aLagIsMeasured() {
    int before = acknowledged.size();

    assertThat(ask(new MeasureLag(topic.name(), topic.id(), StepFunction.ZERO)).records())
        .isGreaterThanOrEqualTo(before);
  }

  @Test
  void aCursorAtTheEndIsAcceptedAndOneBeyondItIsNot() {
    for (int i = 0; i < 5; i++) {
      StepFunction end = ask(new Resolve(topic.name(), new StartPosition.Latest())).positions();
      ask(new CheckAcknowledged(topic.name(), topic.id(), end));
    }
    var beyond = new CheckAcknowledged(topic.name(), topic.id(), StepFunction.flat(1_000));

    assertThat(cluster.awaitFailure(client.send(cluster.leaderFor(TOPIC), beyond)).code())
        .isEqualTo(ErrorCode.INVALID_CURSOR);
  }

  @Test
  void theTopicIsDeleted() {
    ask(new DeleteTopic(topic.name(), topic.id()));

    assertThat(cluster.awaitFailure(cluster.admin().describeTopic(TOPIC)).code())
        .isEqualTo(ErrorCode.NO_SUCH_TOPIC);
  }

  /** Once, with no retry. */
  private <R> R ask(TopicRequest<R> request) {
    return cluster.await(client.send(cluster.leaderFor(TOPIC), request));
  }

  private void feed(int number) {
    String value = number + PADDING;
    var unused =
        producer.send(TOPIC, "ship-" + number, value).thenRun(() -> acknowledged.add(value));
    if (feeding) {
      cluster.world().after(Duration.ofMillis(1), () -> feed(number + 1));
    }
  }
}

package dev.keel.lab.cluster.scenario.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.ErrorCode;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Segment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeletedTopicTest {
  private final SimCluster cluster = new SimCluster(1);

  @Test
  void aWriterThatMissedTheDeletionEndsItsStreams() {
    cluster.createTopic("other", TopicSettings.DEFAULT.withMinRanges(3));
    cluster.await(cluster.client().read("other", Start.LATEST)).close();
    Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
    cluster.publish("arrivals", "a1");
    SimBroker writer = cluster.writerOf("arrivals");

    // Its peers give up on it, so neither the request to stop nor word of the fence is sent.
    writer.machine().pause();
    cluster.runFor(Duration.ofMillis(700));
    cluster.await(cluster.admin().deleteTopic("arrivals"));
    writer.machine().resume();
    cluster.runFor(Duration.ofSeconds(5));

    var stream = new RawClient(cluster).follow(segment, StepFunction.over(segment.keys(), 1), null);
    assertThat(cluster.awaitFailure(stream).code()).isEqualTo(ErrorCode.MOVED);
  }
}

package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.TopicRequest.Locate;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import dev.keel.protocol.wire.TopicRequest.Roll;
import dev.keel.storage.StorageSettings;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A request does not search a topic's history once for each range. The simulator runs on one
 * thread, so the work is counted in the bytes that this thread allocates.
 */
class WideTopicWorkTest {
  private static final String TOPIC = "arrivals";
  private static final int RANGES = 512;

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
  private final RawClient client = RawClient.posingAsBroker(cluster);
  private TopicDescription topic;

  @BeforeEach
  void sealASegmentOfEachRange() {
    topic = cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withMinRanges(RANGES));
    var producer = cluster.client().producer();
    IntStream.range(0, 20 * RANGES)
        .mapToObj(i -> producer.send(TOPIC, "ship-" + i, "docked"))
        .toList()
        .forEach(cluster::await);
    var leader = cluster.leaderFor(TOPIC);
    for (Segment segment : topic.ranges()) {
      cluster.await(client.send(leader, new Roll(topic.name(), segment.id())));
    }
    cluster.runFor(Duration.ofSeconds(3));
  }

  @Test
  void locatingTheSegmentsAndTheirSuccessors() {
    var locate = new Locate(topic.name(), null, StepFunction.ZERO, List.of());

    Locate.Locations found = cluster.await(client.send(cluster.leaderFor(TOPIC), locate));

    assertThat(found.locations())
        .hasSize(RANGES)
        .allSatisfy(
            ended ->
                assertThat(found.successors().get(ended.segment()))
                    .singleElement()
                    .matches(next -> next.keys().equals(ended.keys()))
                    .matches(next -> next.isActive() && next.start() == ended.end()));
    assertThat(bytesForEachRange(locate)).isLessThan(50_000);
  }

  @Test
  void measuringTheLagOfACursorThatIsUnevenInEverySegment() {
    var cursor = new StepFunction.Builder();
    for (KeyRange keys : KeyRange.cut(RANGES)) {
      KeyRange half = keys.halves().getFirst();
      cursor.add(keys.from(), half.to(), 1).add(half.to(), keys.to(), 2);
    }

    assertThat(bytesForEachRange(new MeasureLag(topic.name(), topic.id(), cursor.build())))
        .isLessThan(100_000);
  }

  /** The first answer also opens the segments at their writers, and is not counted. */
  private long bytesForEachRange(Request<?> request) {
    var leader = cluster.leaderFor(TOPIC);
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    cluster.await(client.send(leader, request));
    cluster.runFor(Duration.ofSeconds(1));
    long before = thread.getCurrentThreadAllocatedBytes();
    cluster.await(client.send(leader, request));
    return (thread.getCurrentThreadAllocatedBytes() - before) / RANGES;
  }
}

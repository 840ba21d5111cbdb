package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.GroupRequest.Join;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A client sends joins from the largest cursors, and does not wait for their answers. */
class JoinFloodTest {
  private static final long HEAP_BYTES = 512 << 20;
  private static final long CURSOR_BYTES = DecodedCursor.MAX_STEPS * 2L * Long.BYTES;

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);

  @Test
  void joinsInProgressTakeASixteenthOfTheHeapAtMost() {
    TopicDescription topic = cluster.createTopic("arrivals");
    for (SimBroker broker : cluster.brokers()) {
      broker.setHeapBytes(HEAP_BYTES);
      broker.restart();
    }
    cluster.runFor(Duration.ofSeconds(10));
    cluster.publish("arrivals", "a1");
    SimBroker topicLeader = cluster.leaderFor("arrivals");
    GroupName group = groupAwayFrom(topicLeader);
    SimBroker coordinator = cluster.coordinatorOf(group.value());
    RawClient tenant = new RawClient(cluster);
    StartPosition start = finestCursorOf(topic);

    topicLeader.machine().pause();
    var joins =
        IntStream.rangeClosed(1, 400)
            .mapToObj(
                i -> tenant.send(coordinator, new Join(group, i, List.of(topic.name()), start)))
            .toList();
    cluster.runFor(Duration.ofMillis(200));

    long held = joins.stream().filter(join -> !join.isDone()).count();
    assertThat(held * CURSOR_BYTES).isBetween(HEAP_BYTES / 32, HEAP_BYTES / 16);
    assertThat(joins)
        .filteredOn(CompletableFuture::isDone)
        .allMatch(join -> cluster.awaitFailure(join).code() == ErrorCode.OVERLOADED);

    topicLeader.machine().resume();
    cluster.runUntil(() -> joins.stream().allMatch(CompletableFuture::isDone));
    assertThat(
            tenant.join(coordinator, new Join(group, 401, List.of(topic.name()), start)).topics())
        .hasSize(1);
  }

  private GroupName groupAwayFrom(SimBroker broker) {
    return IntStream.range(0, 100)
        .mapToObj(i -> new GroupName("billing-" + i))
        .filter(group -> !cluster.coordinatorOf(group.value()).equals(broker))
        .findFirst()
        .orElseThrow();
  }

  /** The positions are 0 and 1 in turn, so none lies beyond the topic's one record. */
  private static StartPosition finestCursorOf(TopicDescription topic) {
    long[] starts = LongStream.range(0, DecodedCursor.MAX_STEPS).toArray();
    long[] values = LongStream.of(starts).map(step -> step % 2).toArray();
    return new StartPosition.From(
        new DecodedCursor(Map.of(topic.id(), new StepFunction(starts, values)), null));
  }
}

package dev.keel.lab.cluster.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.SkipForGroup;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A topic's administrator may name any group in a skip, and its vnode's replicas keep them all. */
class SkipBudgetTest {
  private final SimCluster cluster = new SimCluster(new World(1), 3, 1, StorageSettings.DEFAULT);
  private final RawClient client = new RawClient(cluster);

  @Test
  void skipsCannotFillTheHeapNorUseUpTheRoomOfOtherTopics() {
    cluster.createTopic("hoard");
    cluster.createTopic("arrivals");
    for (SimBroker broker : cluster.brokers()) {
      broker.setHeapBytes(64 << 10);
      broker.restart();
    }
    cluster.publish("hoard", "a1");

    CompletableFuture<?> last = skip("hoard", 0);
    for (int i = 1; i < 200 && !last.isCompletedExceptionally(); i++) {
      last = skip("hoard", i);
    }

    assertThat(cluster.awaitFailure(last).message()).contains("no memory for more skips");
    assertThat(skip("arrivals", 0)).isCompleted();
    cluster.publish("hoard", "a2");
  }

  private CompletableFuture<?> skip(String topic, int group) {
    var request = new SkipForGroup(new TopicName(topic), new GroupName("group-" + group));
    var answer = client.send(cluster.leaderFor(topic), request);
    cluster.runUntil(answer::isDone);
    return answer;
  }
}

package dev.keel.lab.cluster.scenario.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ConsumingGroup;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A broker sleeps for 8 s, twice, while members come and go and ranges split. Nobody else waits
 * long: not at the pause, and not at the waking. For more, run with {@code
 * -Dkeel.paused.topics=400}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // What is delivered shows what became of them.
class PausedCoordinatorTest {
  private static final int TOPICS = Integer.getInteger("keel.paused.topics", 20);
  private static final int SECONDS = 48;
  private static final Duration TICK = Duration.ofMillis(250);
  private static final Duration LONGEST_WAIT = Duration.ofMillis(1_100);

  private final SimCluster cluster =
      new SimCluster(
          new World(Long.getLong("keel.paused.seed", 1)), 6, 12, StorageSettings.DEFAULT);
  private final RandomGenerator random = cluster.world().random();
  private final List<ConsumingGroup> consumingGroups = new ArrayList<>();

  @Test
  void nobodyWaitsMuchLongerThanItTakesToNoticeTheSilence() {
    List<Producer> feeds = new ArrayList<>();
    for (int i = 0; i < TOPICS; i++) {
      cluster.createTopic("topic-" + i);
      feeds.add(cluster.newClient().keel().producer());
    }
    IntStream.range(0, 3 * TOPICS)
        .forEach(
            i ->
                consumingGroups.add(
                    new ConsumingGroup(cluster, "group-" + i, "topic-" + i % TOPICS, 2 + i % 2)));
    cluster.runFor(Duration.ofSeconds(3));
    SimBroker sleeper = cluster.coordinatorOf("group-0");
    cluster
        .world()
        .after(Duration.ofSeconds(10), () -> cluster.pause(sleeper, Duration.ofSeconds(8)));
    cluster
        .world()
        .after(Duration.ofSeconds(30), () -> cluster.pause(sleeper, Duration.ofSeconds(8)));
    for (int i = 0; i < consumingGroups.size(); i++) {
      ConsumingGroup consumingGroup = consumingGroups.get(i);
      ConsumingGroup.Exit exit = List.of(ConsumingGroup.Exit.values()).get(i % 3);
      cluster
          .world()
          .after(
              Duration.ofMillis(random.nextInt(32_000)), () -> consumingGroup.replaceOldest(exit));
    }

    long ticks = Duration.ofSeconds(SECONDS).dividedBy(TICK);
    for (int tick = 0; tick < ticks; tick++) {
      for (int i = 0; i < TOPICS; i++) {
        feeds
            .get(i)
            .send("topic-" + i, "key-" + random.nextInt(8), cluster.world().now().toString());
      }
      if (tick % 20 == 0) {
        cluster.admin().split("topic-" + random.nextInt(TOPICS), Bytes.utf8("key-0"));
      }
      cluster.runFor(TICK);
    }
    cluster.runUntil(
        () ->
            consumingGroups.stream()
                .allMatch(consumingGroup -> consumingGroup.delivered() == ticks));

    assertThat(
            consumingGroups.stream()
                .flatMap(ConsumingGroup::promptWaits)
                .filter(wait -> wait.length().compareTo(LONGEST_WAIT) > 0))
        .isEmpty();
  }
}

package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** As {@link MoveTakenBackTest}, but a seed chooses each broker's part. */
class RandomMoveTakenBackTest {
  private static final Duration WHILE = Duration.ofSeconds(2);
  private static final List<String> TOPICS = IntStream.range(0, 6).mapToObj(i -> "t" + i).toList();

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the log keeps the move, 1, 5, 1, 30000, 5",
    "a witness must give up a move and the vnode needs its vote, 17, 5, 1, 30000, 5",
    "so does the root, 41, 5, 1, 30000, 5",
    "the newcomer has the disk of a voter that is gone, 17, 6, 1, 30000, 5",
    "the move was unfinished, 2015, 5, 3, 9850, 30"
  })
  void everyGroupGetsAllItsReplicasAgain(
      String outcome,
      int seed,
      int size,
      int vnodes,
      long firstHistoryMillis,
      long secondHistorySeconds) {
    var cluster = new SimCluster(new World(seed), size, vnodes, StorageSettings.TINY);
    for (String topic : TOPICS) {
      cluster.createTopic(topic);
      cluster.publish(topic, "before");
    }
    cluster.runFor(WHILE);
    List<SimBroker> brokers = new ArrayList<>(cluster.brokers());
    Collections.shuffle(brokers, new Random(seed * 7919L));
    List<SimBroker> witnesses =
        Stream.concat(brokers.stream().limit(2), brokers.stream().skip(5)).toList();
    SimBroker restored = brokers.get(2);
    List<SimBroker> bystanders = brokers.subList(3, 5);
    for (SimBroker bystander : bystanders) {
      bystander.stop();
      cluster.runFor(WHILE);
    }
    Drive.Copy backup = restored.machine().drive().copy();
    cluster.runFor(Duration.ofMillis(firstHistoryMillis));

    witnesses.forEach(broker -> broker.machine().kill());
    restored.machine().drive().restore(backup);
    restored.start();
    bystanders.forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(secondHistorySeconds));
    witnesses.forEach(SimBroker::start);
    cluster.runFor(Duration.ofMinutes(1));

    TOPICS.forEach(topic -> cluster.publish(topic, "after"));
    cluster.awaitStatus(status -> status.isServing() && status.underReplicated() == 0);
    for (String topic : TOPICS) {
      assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("before", "after");
    }
  }
}

package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A seal needs a disk that counts as empty, and a named producer then sends a record again. */
class NamesAfterAnEmptyDiskTest {
  private static final String TOPIC = LateRollback.TOPIC;

  @Test
  void aResendIsAcknowledgedIfNothingWasLost() {
    var cluster = new SimCluster(1);
    cluster.createTopic(TOPIC);
    publishAndReport(cluster, TOPIC);

    cluster.brokers().forEach(broker -> broker.machine().cutPower());
    cluster.brokers().getFirst().machine().wipe();
    cluster.brokers().forEach(SimBroker::start);
    cluster.publish(TOPIC, "a2");

    cluster.await(namedProducer(cluster).send(TOPIC, "a", "a1"));
    assertThat(cluster.readValues(TOPIC, Start.EARLIEST)).containsExactly("a1", "a2");
  }

  @Test
  void aLostRecordIsNoDuplicateThoughItsVnodeHasTheReportOfIt() {
    var cluster = new SimCluster(new World(1), 7, 1, StorageSettings.TINY);
    ClusterMap map = cluster.await(cluster.admin().view()).map();
    List<DiskId> vnode = map.replicasOf(map.ring().ownerOf(TOPIC));
    TopicDescription apart =
        IntStream.range(0, 100)
            .mapToObj(i -> cluster.createTopic(TOPIC + i))
            .filter(each -> Collections.disjoint(replicasOf(each), vnode))
            .findFirst()
            .orElseThrow();
    String topic = apart.name().value();
    List<SimBroker> replicas = replicasOf(apart).stream().map(cluster::withDisk).toList();
    SimBroker restored = replicas.get(1);
    cluster.publish(topic, "a0");
    Drive.Copy snapshot = restored.machine().drive().copy();
    cluster.world().cut(replicas.getFirst().machine(), replicas.getLast().machine());
    List<SimBroker> unaware = cluster.othersThan(replicas.getFirst());
    unaware.forEach(broker -> cluster.world().cut(restored.machine(), broker.machine()));
    publishAndReport(cluster, topic);

    replicas.getFirst().machine().cutPower();
    restored.machine().cutPower();
    restored.machine().drive().restore(snapshot);
    cluster.world().heal();
    restored.start();
    cluster.runFor(LateRollback.WHILE);
    cluster.giveUp(replicas.getFirst());
    cluster.publish(topic, "a2");

    assertTheResendIsStoredIfAcknowledged(cluster, topic, 0);
  }

  @ParameterizedTest(name = "in a segment that was lost whole: {0}")
  @ValueSource(booleans = {false, true})
  void aProducerThatGoesOnDoesNotVouchForItsLostRecord(boolean rolled) {
    var story = new LateRollback(3);
    SimCluster cluster = story.cluster;
    cluster.createTopic(TOPIC);
    try (Producer producer = namedProducer(cluster)) {
      cluster.await(producer.send(TOPIC, "a", "a0"));
      story.lose(
          () -> {
            if (rolled) {
              story.roll(TOPIC);
            }
            cluster.await(producer.send(TOPIC, "a", "a1"));
          });
      cluster.await(producer.send(TOPIC, "a", "a2"));
    }
    cluster.runFor(LateRollback.WHILE);

    assertTheResendIsStoredIfAcknowledged(cluster, TOPIC, 1);
  }

  private static void assertTheResendIsStoredIfAcknowledged(
      SimCluster cluster, String topic, long sequence) {
    assertThat(cluster.readValues(topic, Start.EARLIEST)).containsExactly("a0", "a2");
    var resent =
        cluster
            .client()
            .producer(ProducerOptions.DEFAULT.named("berth-7", sequence))
            .send(topic, "a", "a1");
    cluster.runUntil(resent::isDone);
    assertThat(cluster.readValues(topic, Start.EARLIEST).contains("a1"))
        .as("whether it is stored, as against acknowledged")
        .isEqualTo(!resent.isCompletedExceptionally());
  }

  private static void publishAndReport(SimCluster cluster, String topic) {
    try (Producer producer = namedProducer(cluster)) {
      cluster.await(producer.send(topic, "a", "a1"));
    }
    cluster.runFor(Duration.ofMillis(50));
  }

  private static List<DiskId> replicasOf(TopicDescription topic) {
    return topic.ranges().getFirst().placement().replicas();
  }

  private static Producer namedProducer(SimCluster cluster) {
    return cluster.client().producer(ProducerOptions.DEFAULT.named("berth-7", 0));
  }
}

package dev.keel.lab.cluster.scenario.disks;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.storage.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three brokers are restored, and several that joined after the backup are never stopped. */
class MissedBrokersTest {
  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);
  private final List<SimBroker> three = cluster.brokers();
  private final List<String> topics = IntStream.range(0, 12).mapToObj(i -> "berth-" + i).toList();
  private final Backup backup;

  MissedBrokersTest() {
    topics.forEach(cluster::createTopic);
    topics.forEach(topic -> cluster.publish(topic, "a1"));
    backup = Backup.of(cluster);
    cluster.runFor(ofSeconds(5));
  }

  /** They would count the copies towards their quorum, and write to them as to followers. */
  @Test
  void aMinorityAcknowledgesNothingOnceTheCopiesRun() {
    List<SimBroker> missed = addBrokers(2);
    List<String> takenBack = topics.stream().map(topic -> "later-" + topic).toList();
    var producer = cluster.newClient(List.of(missed.getLast().address())).keel().producer();
    takenBack.forEach(cluster::createTopic);
    takenBack.forEach(topic -> cluster.await(producer.send(topic, "a", "a2")));

    backup.restore();
    cluster.runFor(ofMillis(500));
    var sends = takenBack.stream().map(topic -> producer.send(topic, "a", "a3")).toList();
    cluster.runFor(ofSeconds(30));

    assertThat(sends).noneMatch(send -> send.state() == Future.State.SUCCESS, "acknowledged");
  }

  @Test
  void theirRetentionDeletesNothingOfTheCopies() {
    addBrokers(3);
    for (String topic : topics) {
      cluster.await(
          cluster
              .admin()
              .alterTopic(topic, old -> old.withRetention(5_000, TopicSettings.UNLIMITED)));
      cluster.publish(topic, "a2");
    }
    cluster.runFor(ofSeconds(3));

    backup.restore();
    cluster.runFor(ofSeconds(30));

    assertThat(topics).allMatch(topic -> restored(topic).equals(List.of("a1")), "is as it was");
  }

  /** Four are a majority of their roster, but the copies have taken most of their root. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void theyStop(int count) {
    List<SimBroker> missed = addBrokers(count);

    backup.restore();
    cluster.runFor(ofSeconds(30));

    assertThat(missed).allMatch(broker -> broker.whyStopped().isPresent(), "has stopped");
    assertThat(three).allMatch(broker -> broker.timesQuarantined() == 0, "has kept its files");
  }

  /** To them it is the restore of one broker, so they go on, and the restore can be repeated. */
  @Test
  void aCopyThatCatchesUpWithMissedBrokersCostsNothing() {
    String topic = topics.getFirst();
    cluster.publish(topic, "a2");
    SimBroker copy = three.getFirst();

    backup.putBack(copy);
    copy.start();
    cluster.runFor(ofSeconds(15));

    cluster.awaitStatus(status -> status.underReplicated() == 0);
    assertThat(restored(topic)).containsExactly("a1", "a2");
    backup.restore();
    cluster.runFor(ofSeconds(10));
    assertThat(restored(topic)).containsExactly("a1");
  }

  private List<SimBroker> addBrokers(int count) {
    List<SimBroker> later = Stream.generate(cluster::addBroker).limit(count).toList();
    later.forEach(SimBroker::allowToStop);
    cluster.runFor(ofSeconds(30));
    return later;
  }

  private List<String> restored(String topic) {
    var client = cluster.newClient(List.of(three.getLast().address())).keel();
    var reader = cluster.await(client.read(topic, Start.EARLIEST));
    List<String> values = new ArrayList<>();
    for (int polls = 0; polls < 3; polls++) {
      values.addAll(SimCluster.valuesOf(cluster.await(reader.poll(10, ofMillis(300))).records()));
    }
    return values;
  }
}

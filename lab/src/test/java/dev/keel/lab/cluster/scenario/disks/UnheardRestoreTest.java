package dev.keel.lab.cluster.scenario.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Between the backup and the restore, a named producer deals with one broker only. */
class UnheardRestoreTest {
  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.SMALL);
  private final SimClient host = cluster.newClient();
  private final Producer survivor = host.keel().producer(ProducerOptions.DEFAULT.named("feed", 0));

  /** The first run is the control, in which that broker returns and tells the producer. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itDoesNotVouchForWhatWasTakenBack(boolean brokerReturns) {
    String topic = takeBackNumberOne(brokerReturns);
    survivor.close();
    cluster.runFor(Duration.ofSeconds(10));

    Producer successor = successorFrom(0);
    cluster.await(successor.send(topic, "a", "a0"));
    cluster.await(successor.send(topic, "a", "a1"));

    assertThat(cluster.readValues(topic, Start.EARLIEST))
        .as("the stored records")
        .containsExactly("a0", "a1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesItsNextRecordPassThatOffAsStored(boolean brokerReturns) {
    String topic = takeBackNumberOne(brokerReturns);
    cluster.await(survivor.send(topic, "a", "a2"));

    var resend = cluster.awaitFailure(successorFrom(1).send(topic, "a", "a1"));

    assertThat(resend.message()).contains(NameClaim.NUMBER_PASSED.message());
  }

  private Producer successorFrom(long first) {
    return cluster.newClient().keel().producer(ProducerOptions.DEFAULT.named("feed", first));
  }

  private String takeBackNumberOne(boolean brokerReturns) {
    List<String> topics = IntStream.range(0, 12).mapToObj(i -> "topic-" + i).toList();
    for (String each : topics) {
      cluster.createTopic(each);
      cluster.await(survivor.send(each, "a", "a0"));
    }
    host.machine().pause();
    Backup backup = Backup.of(cluster);
    topics.forEach(each -> cluster.publish(each, "b0"));
    cluster.runFor(Duration.ofSeconds(30));
    String topic =
        topics.stream()
            .filter(each -> cluster.writerOf(each).equals(cluster.leaderFor(each)))
            .findFirst()
            .orElseThrow();
    SimBroker known = cluster.writerOf(topic);
    cluster
        .world()
        .partition(
            List.of(host.machine()),
            cluster.othersThan(known).stream().map(SimBroker::machine).toList());
    host.machine().resume();
    cluster.await(survivor.send(topic, "a", "a1"));

    backup.restore();
    if (!brokerReturns) {
      known.machine().kill();
    }
    cluster.world().heal();
    if (!brokerReturns) {
      cluster.runFor(Duration.ofSeconds(10));
      cluster.giveUp(known);
    }
    cluster.runFor(Duration.ofSeconds(30));
    return topic;
  }
}

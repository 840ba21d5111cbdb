package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.wire.Frame;
import dev.keel.simulator.Machine;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One broker's link passes small packets, such as heartbeats, and drops those of full size. */
class MtuBlackHoleTest {
  private static final List<String> TOPICS = IntStream.range(0, 8).mapToObj(i -> "t" + i).toList();

  @ParameterizedTest(name = "{0} brokers, inbound {1}")
  @CsvSource({"3, true", "3, false", "5, true", "5, false", "30, true", "30, false"})
  void theBrokerCountsAsCutOffUntilItsLinkIsMended(int brokers, boolean inbound) {
    var cluster = new SimCluster(4, brokers, StorageSettings.DEFAULT);
    TOPICS.forEach(cluster::createTopic);
    SimClient client = cluster.newClient();
    Producer producer = client.keel().producer();
    longestWait(cluster, producer, Duration.ofSeconds(5));
    DiskId disk = cluster.describe("t0").ranges().getFirst().placement().writer();
    SimBroker victim = cluster.withDisk(disk);
    List<SimBroker> others = cluster.othersThan(victim);

    dropFullPackets(cluster, victim.machine(), client.machine(), inbound);
    others.forEach(other -> dropFullPackets(cluster, victim.machine(), other.machine(), inbound));

    assertThat(longestWait(cluster, producer, Duration.ofSeconds(15)))
        .isLessThan(Duration.ofSeconds(2));
    assertThat(victim.whyNotReady()).contains(ErrorCode.MINORITY);
    cluster.runUntil(() -> others.stream().noneMatch(other -> holdsUp(other, disk)));

    cluster.world().heal();
    cluster.runUntil(() -> victim.whyNotReady().isEmpty());
  }

  /** A welcome would double its timeouts, just before it sent the record into the hole again. */
  @Test
  void aClientThatHasGivenTheBrokerUpIsNotWelcomedBackAtOnce() {
    var cluster = new SimCluster(4, 3, StorageSettings.DEFAULT);
    cluster.createTopic("t0");
    SimClient client = cluster.newClient();
    Producer producer = client.keel().producer();
    cluster.await(producer.send("t0", "a", "small"));
    Machine writer = cluster.writerOf("t0").machine();
    List<Frame> fromWriter = new ArrayList<>();
    cluster
        .world()
        .tap(
            sent -> {
              if (sent.from().equals(writer.name()) && sent.to().equals(client.machine().name())) {
                fromWriter.add(Frame.CODEC.decode(sent.frame()));
              }
            });

    dropFullPackets(cluster, writer, client.machine(), true);
    var unused = producer.send("t0", "a", Incompressible.text(4000));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(fromWriter).doesNotHaveAnyElementsOfTypes(Frame.Welcome.class);
  }

  private static boolean holdsUp(SimBroker broker, DiskId peer) {
    return broker.node().view().orElseThrow().isUp(peer);
  }

  private static void dropFullPackets(
      SimCluster cluster, Machine victim, Machine other, boolean inbound) {
    cluster.world().dropPacketsOver(1400, inbound ? other : victim, inbound ? victim : other);
  }

  private static Duration longestWait(SimCluster cluster, Producer producer, Duration period) {
    Duration end = cluster.world().now().plus(period);
    Duration longest = Duration.ZERO;
    while (cluster.world().now().compareTo(end) < 0) {
      Duration began = cluster.world().now();
      TOPICS.stream()
          .map(topic -> producer.send(topic, "a", Incompressible.text(4000)))
          .toList()
          .forEach(cluster::await);
      Duration wait = cluster.world().now().minus(began);
      longest = wait.compareTo(longest) > 0 ? wait : longest;
      cluster.runFor(Duration.ofMillis(100));
    }
    return longest;
  }
}

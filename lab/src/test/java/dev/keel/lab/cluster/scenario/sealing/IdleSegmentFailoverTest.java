package dev.keel.lab.cluster.scenario.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.ResponseWatcher;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.simulator.Transmission;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a writer fails, the segments that no client has asked for are failed over too. */
class IdleSegmentFailoverTest {
  private final SimCluster cluster = new SimCluster(new World(1), 4, 1, StorageSettings.DEFAULT);
  private final List<String> topics = IntStream.range(0, 24).mapToObj(i -> "berth-" + i).toList();
  private final Producer producer = cluster.client().producer();

  @BeforeEach
  void writeToEach() {
    topics.forEach(cluster::createTopic);
    topics.forEach(topic -> cluster.await(producer.send(topic, "a", "a0")));
  }

  @Test
  void oneComplaintReplacesAllOfADeadWritersSegments() {
    SimBroker writer = aWriterThatDoesNotLead();
    String first = writtenBy(writer).getFirst();

    writer.machine().kill();
    cluster.await(producer.send(first, "a", "a1"));

    assertThat(writtenBy(writer)).isEmpty();
    assertThat(topics).allMatch(topic -> cluster.readValues(topic, Start.EARLIEST).contains("a0"));
  }

  @Test
  void soDoesAnElection() {
    SimBroker leader = cluster.leaderFor(topics.getFirst());
    assertThat(writtenBy(leader)).isNotEmpty();

    leader.machine().kill();
    cluster.runFor(Duration.ofMillis(300));

    assertThat(writtenBy(leader)).isEmpty();
  }

  @Test
  void theLeadersOwnLostConnectionIsNotEnoughToFailOver() {
    SimBroker writer = aWriterThatDoesNotLead();
    List<String> before = writtenBy(writer);
    SimBroker leader = cluster.leaderFor(topics.getFirst());

    cluster.world().partition(List.of(writer.machine()), List.of(leader.machine()));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(writtenBy(writer)).isEqualTo(before);
  }

  @Test
  void replicaTasksWaitUntilClientsHaveBeenServed() {
    List<Transmission> settled = new ArrayList<>();
    new ResponseWatcher(cluster).onEachTo(DataRequest.CompleteCopy.class, settled::add);
    SimBroker leader = cluster.leaderFor(topics.getFirst());
    int segments = writtenBy(leader).size();

    leader.machine().kill();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(settled).isEmpty();

    cluster.runFor(Duration.ofSeconds(9));
    assertThat(settled).hasSize(2 * segments);
  }

  private SimBroker aWriterThatDoesNotLead() {
    SimBroker writer = cluster.othersThan(cluster.leaderFor(topics.getFirst())).getFirst();
    assertThat(writtenBy(writer)).hasSizeGreaterThan(1);
    return writer;
  }

  private List<String> writtenBy(SimBroker broker) {
    return topics.stream().filter(topic -> cluster.writerOf(topic).equals(broker)).toList();
  }
}

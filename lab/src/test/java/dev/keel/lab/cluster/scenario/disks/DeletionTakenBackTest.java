package dev.keel.lab.cluster.scenario.disks;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.protocol.wire.TopicRequest.Roll;
import dev.keel.simulator.Drive;
import dev.keel.simulator.World;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A witness has deleted a segment of which the restored disk had no copy to rebuild. The deletion
 * stands, unless an operator gives up the only disk that still has its entry.
 */
class DeletionTakenBackTest {
  private final SimCluster cluster = new SimCluster(new World(1), 5, 1, StorageSettings.TINY);
  private final List<SimBroker> ofVnode =
      brokersOf(
          cluster
              .awaitStatus(status -> status.underReplicated() == 0)
              .view()
              .map()
              .ring()
              .vnodes()
              .getFirst()
              .replicas());
  private final List<SimBroker> others =
      cluster.brokers().stream().filter(not(ofVnode::contains)).toList();
  private final SimBroker restored = ofVnode.getFirst();
  private final List<SimBroker> witnesses = List.of(ofVnode.get(1), others.getFirst());
  private final List<SimBroker> bystanders = List.of(ofVnode.getLast(), others.getLast());

  private final String topic =
      IntStream.range(0, 60)
          .mapToObj(i -> "t" + i)
          .filter(this::createsItApartFromTheRestored)
          .findFirst()
          .orElseThrow();
  private final SegmentId segment = cluster.describe(topic).ranges().getFirst().id();

  @BeforeEach
  void sealASegment() {
    cluster.publish(topic, "a1");
    cluster.await(
        RawClient.posingAsBroker(cluster)
            .send(cluster.leaderFor(topic), new Roll(new TopicName(topic), segment)));
    cluster.runFor(Duration.ofSeconds(5));
  }

  @Test
  void aRestoreAloneTakesNoDeletionBack() {
    takeBack(() -> cluster.await(cluster.admin().deleteTopic(topic)));
    assertThat(cluster.awaitFailure(cluster.admin().describeTopic(topic)).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);

    startWitnesses();

    assertThat(cluster.awaitFailure(cluster.admin().describeTopic(topic)).code())
        .isEqualTo(ErrorCode.NO_SUCH_TOPIC);
    assertThat(cluster.brokers()).noneMatch(broker -> holds(broker, segment));
  }

  /** The first run is the control. */
  @ParameterizedTest(name = "deleted: {0}")
  @ValueSource(booleans = {false, true})
  @Reaches(Mark.SEALED_COPIES_ARE_VERIFIED)
  void theStatusCountsOnlyCopiesThatExist(boolean deleted) {

    takeBack(
        () -> {
          if (deleted) {
            cluster.await(cluster.admin().deleteTopic(topic));
          }
        });
    cluster.giveUp(witnesses.getFirst());
    startWitnesses();

    cluster.awaitStatus(status -> status.underReplicated() == 0);

    assertThat(cluster.brokers().stream().filter(broker -> holds(broker, segment)))
        .as("the copies")
        .hasSize(3);
  }

  private boolean createsItApartFromTheRestored(String topic) {
    List<SimBroker> holders =
        brokersOf(cluster.createTopic(topic).ranges().getFirst().placement().replicas());
    return holders.containsAll(bystanders) && !holders.contains(restored);
  }

  private void takeBack(Runnable firstHistory) {
    bystanders.forEach(broker -> broker.machine().kill());
    cluster.runFor(Duration.ofSeconds(2));
    Drive.Copy backup = restored.machine().drive().copy();
    firstHistory.run();
    cluster.runFor(Duration.ofSeconds(1));
    witnesses.forEach(broker -> broker.machine().kill());
    restored.machine().drive().restore(backup);
    restored.start();
    bystanders.forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(4));
  }

  private void startWitnesses() {
    witnesses.forEach(SimBroker::start);
    cluster.runFor(Duration.ofMinutes(1));
  }

  private boolean holds(SimBroker broker, SegmentId segment) {
    var read = RawClient.posingAsBroker(cluster).send(broker, new ReadCopy(segment, 0, 1, 1, true));
    cluster.runUntil(read::isDone);
    return !read.isCompletedExceptionally();
  }

  private List<SimBroker> brokersOf(List<DiskId> disks) {
    return disks.stream().map(cluster::withDisk).toList();
  }
}

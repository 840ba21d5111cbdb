package dev.keel.lab.cluster.scenario.producing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest.CompleteCopy;
import dev.keel.protocol.wire.DataRequest.FillCopy;
import dev.keel.protocol.wire.TopicRequest.Resolve;
import dev.keel.simulator.testing.Reaches;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * What may not be acknowledged or reported before an fsync. A power cut seldom falls in so short a
 * gap.
 */
class FlushingRulesTest {
  private static final Duration SLOW_FLUSH = Duration.ofMillis(300);

  private final SimCluster cluster = new SimCluster(12, 4, StorageSettings.DEFAULT);
  private final Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
  private final SimBroker writer = cluster.writerOf("arrivals");
  private final List<SimBroker> followers =
      segment.placement().followers().stream().map(cluster::withDisk).toList();
  private final SimBroker stranger =
      cluster.othersThan(writer).stream()
          .filter(broker -> !followers.contains(broker))
          .findFirst()
          .orElseThrow();
  private final RawClient peer = RawClient.posingAsBroker(cluster);

  @BeforeEach
  void publishOne() {
    cluster.publish("arrivals", "a1");
  }

  @Test
  void aFollowerCountsOnlyOnceItHasFlushed() {
    followers.forEach(FlushingRulesTest::slowDown);

    assertWaitsForTheFlush(peer.produce(segment, 0, 1, "a2"));
  }

  @Test
  void theWriterCountsOnlyOnceItHasFlushed() {
    slowDown(writer);
    slowDown(followers.getFirst());

    assertWaitsForTheFlush(peer.produce(segment, 0, 1, "a2"));
  }

  @Test
  @Reaches(Mark.WRITER_DROPS_A_DUPLICATE)
  void aDuplicateIsAcknowledgedOnlyOnceItsOriginalIs() {
    followers.forEach(FlushingRulesTest::slowDown);
    var original = peer.produce(segment, 0, 1, "a2");

    assertWaitsForTheFlush(peer.produce(segment, 0, 1, "a2"));

    assertThat(original).isCompleted();
  }

  @Test
  void latestIsNotPastARecordThatMayYetBeLost() {
    var leader = cluster.leaderFor("arrivals");
    followers.forEach(FlushingRulesTest::slowDown);
    var unacknowledged = peer.produce(segment, 0, 1, "a2");
    cluster.runFor(Duration.ofMillis(50));

    var latest =
        cluster.await(
            peer.send(leader, new Resolve(new TopicName("arrivals"), StartPosition.LATEST)));

    assertThat(unacknowledged).isNotDone();
    assertThat(latest.positions()).isEqualTo(KeySet.ALL.at(1));
  }

  @Test
  void aReplicaThatASealFillsCountsOnlyOnceItHasFlushed() {
    slowDown(stranger);

    assertWaitsForTheFlush(
        peer.send(stranger, new FillCopy(segment, 1, segment.placement().writer())));
  }

  @Test
  void aRebuiltCopyCountsOnlyOnceItIsFlushed() {
    slowDown(stranger);

    assertWaitsForTheFlush(
        peer.send(stranger, new CompleteCopy(segment.id(), 0, 1, segment.placement().replicas())));
  }

  private static void slowDown(SimBroker broker) {
    broker.machine().drive().setUsualFlush(SLOW_FLUSH, SLOW_FLUSH.plusMillis(1));
  }

  private void assertWaitsForTheFlush(CompletableFuture<?> answer) {
    cluster.runFor(SLOW_FLUSH.dividedBy(2));
    assertThat(answer).isNotDone();
    cluster.await(answer);
  }
}

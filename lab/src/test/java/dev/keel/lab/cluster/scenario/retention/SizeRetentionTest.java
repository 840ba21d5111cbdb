package dev.keel.lab.cluster.scenario.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a retention by size keeps is the newest records, however many ranges share them. */
class SizeRetentionTest {
  private static final String TOPIC = "arrivals";
  private static final int RECORD_BYTES = 1000;
  private static final int KEPT = 100;

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void theNewestRecordsStayAndOlderOnesGo(int ranges) {
    cluster.createTopic(
        TOPIC,
        TopicSettings.DEFAULT
            .withMinRanges(ranges)
            .withRetention(TopicSettings.UNLIMITED, KEPT * RECORD_BYTES));
    var producer = cluster.client().producer();
    String padding = Incompressible.text(RECORD_BYTES - 100);
    List<String> sent = new ArrayList<>();
    List<String> kept = List.of();

    for (int i = 1; i <= 10 * KEPT; i++) {
      sent.add(i + padding);
      cluster.await(producer.send(TOPIC, "ship-" + i, sent.getLast()));
      if (i > KEPT && i % 25 == 0) {
        cluster.runFor(Duration.ofSeconds(2));
        kept = cluster.readValues(TOPIC, Start.EARLIEST);
        assertThat(kept.containsAll(sent.subList(i - KEPT, i))).as("the newest of %d", i).isTrue();
      }
    }

    assertThat(kept.size()).isLessThan(KEPT + 2 * ranges * KEPT / 4 + KEPT / 4);
  }

  @Test
  void aShorterRetentionCountsTheActiveSegmentThoughTheDisksTakeNoAppend() {
    cluster.createTopic(TOPIC, TopicSettings.DEFAULT.withSegments(KEPT * RECORD_BYTES, 0));
    String padding = Incompressible.text(RECORD_BYTES);
    IntStream.range(0, 3 * KEPT / 2).forEach(i -> cluster.publish(TOPIC, "a" + i + padding));
    List<String> all = cluster.readValues(TOPIC, Start.EARLIEST);
    cluster.brokers().stream()
        .map(broker -> broker.machine().drive())
        .forEach(drive -> drive.limitTo(drive.usedBytes()));
    cluster.runFor(Duration.ofSeconds(5));

    cluster.await(
        cluster
            .admin()
            .alterTopic(TOPIC, old -> old.withRetention(TopicSettings.UNLIMITED, 10_000)));
    cluster.runFor(Duration.ofSeconds(5));

    List<String> kept = cluster.readValues(TOPIC, Start.EARLIEST);
    assertThat(kept.size()).isBetween(10, KEPT);
    assertThat(kept.equals(all.subList(all.size() - kept.size(), all.size()))).isTrue();
  }

  @Test
  void theRollForAShorterRetentionIsAskedForAgainIfTheVnodeWasAway() {
    var large = new SimCluster(1, 9, StorageSettings.DEFAULT);
    String topic = topicAwayFromItsVnode(large);
    String padding = Incompressible.text(RECORD_BYTES);
    IntStream.range(0, KEPT).forEach(i -> large.publish(topic, "a" + i + padding));
    List<SimBroker> vnode = vnodeOf(large, topic).stream().map(large::withDisk).toList();
    var asked = new AtomicBoolean();
    large
        .world()
        .tap(
            sent -> {
              if (Frame.CODEC.decode(sent.frame()) instanceof Frame.Call call
                  && call.request() instanceof DataRequest.Open) {
                sent.onArrival(() -> asked.set(true));
              }
            });

    var unused =
        large.admin().alterTopic(topic, old -> old.withRetention(TopicSettings.UNLIMITED, 10_000));
    large.runUntil(asked::get);
    vnode.forEach(broker -> broker.machine().kill());
    large.runFor(Duration.ofSeconds(7));
    vnode.forEach(SimBroker::start);
    large.runFor(Duration.ofSeconds(10));

    assertThat(large.describe(topic).sealedSegments()).isOne();
  }

  @Test
  void aShorterRetentionFreesPartOfATopicThatIsOneSegment() {
    cluster.createTopic(TOPIC);
    String padding = Incompressible.text(RECORD_BYTES);
    IntStream.range(0, KEPT).forEach(i -> cluster.publish(TOPIC, "a" + i + padding));

    cluster.await(
        cluster
            .admin()
            .alterTopic(TOPIC, old -> old.withRetention(TopicSettings.UNLIMITED, 10_000)));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST).size())
        .as("records kept")
        .isLessThan(KEPT);
  }

  /** Its segment's writer can go on while every replica of its vnode is down. */
  private static String topicAwayFromItsVnode(SimCluster cluster) {
    for (int i = 0; ; i++) {
      var replicas = cluster.createTopic(TOPIC + i).ranges().getFirst().placement().replicas();
      if (Collections.disjoint(replicas, vnodeOf(cluster, TOPIC + i))) {
        return TOPIC + i;
      }
    }
  }

  private static List<DiskId> vnodeOf(SimCluster cluster, String topic) {
    ClusterMap map = cluster.brokers().getFirst().savedMap();
    return map.replicasOf(map.ring().ownerOf(topic));
  }
}

package dev.keel.lab.cluster.scenario.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.CompleteCopy;
import dev.keel.protocol.wire.DataRequest.FillCopy;
import dev.keel.protocol.wire.DataRequest.Replicate;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies of a segment that no vnode knows of, so that nothing fills them but these requests. */
class BackfillTest {
  private static final int BATCHES = 64;
  private static final Bytes QUARTER_MIB = Bytes.wrap(new byte[256 << 10]);

  /** What 16 MiB take at 64 MiB a second, less the last chunk. */
  private static final Duration ONE_COPY = Duration.ofMillis(240);

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);
  private final RawClient probe = RawClient.posingAsBroker(cluster);
  private final List<SimBroker> brokers = cluster.brokers();
  private final List<DiskId> disks =
      cluster.await(cluster.admin().view()).map().roster().stream().map(Broker::disk).toList();
  private final SegmentId segment = new SegmentId(new TopicId(1), 1);
  private final CompleteCopy completeCopy = new CompleteCopy(segment, 0, BATCHES, disks);

  @Test
  void aFillerKeepsToItsPaceHoweverManySourcesItHas() {
    store(brokers.get(0));
    store(brokers.get(1));

    assertThat(timeOf(completeCopy, List.of(brokers.get(2)))).isGreaterThan(ONE_COPY);
  }

  @Test
  void aSourceKeepsToItsPaceHoweverManyCopyFromIt() {
    store(brokers.get(0));
    var fromOne = new CompleteCopy(segment, 0, BATCHES, List.of(diskOf(brokers.get(0))));

    assertThat(timeOf(fromOne, brokers.subList(1, 3))).isGreaterThan(ONE_COPY.multipliedBy(2));
  }

  @Test
  void tinySegmentsAreCopiedAtAPaceToo() {
    List<CompleteCopy> completeCopies = new ArrayList<>();
    for (int number = 1; number <= 100; number++) {
      var tiny = new SegmentId(new TopicId(2), number);
      var append =
          new Replicate.Append(
              tiny, 0, List.of(new Batch(0, 1, 0, new ProducerId(1), 0, Bytes.utf8("a"))));
      cluster.await(probe.send(brokers.get(0), new Replicate(List.of(append))));
      completeCopies.add(new CompleteCopy(tiny, 0, 1, List.of(diskOf(brokers.get(0)))));
    }
    Duration began = cluster.world().now();

    completeCopies.stream()
        .map(each -> probe.send(brokers.get(1), each))
        .toList()
        .forEach(cluster::await);

    assertThat(cluster.world().now().minus(began)).isGreaterThan(Duration.ofMillis(700));
  }

  @Test
  void aSealsFillIsNotPaced() {
    store(brokers.get(0));
    var placement = new Placement(disks.getFirst(), new Boot(0), disks.subList(1, 3));
    var fill =
        new FillCopy(
            new Segment(segment, KeyRange.ALL, 0, placement), BATCHES, diskOf(brokers.get(0)));

    assertThat(timeOf(fill, List.of(brokers.get(1)))).isLessThan(ONE_COPY);
  }

  @Test
  void aRepeatedRequestTakesOverTheFillThatIsRunning() {
    store(brokers.get(0));
    SimBroker filler = brokers.get(1);
    long sentBefore = brokers.get(0).machine().bytesSent();

    var first = probe.send(filler, completeCopy);
    cluster.runFor(ONE_COPY.dividedBy(4));
    cluster.await(probe.send(filler, completeCopy));

    assertThat(cluster.awaitFailure(first).isTransient()).isTrue();
    assertThat(brokers.get(0).machine().bytesSent() - sentBefore).isLessThan(17 << 20);
  }

  private void store(SimBroker broker) {
    for (int i = 0; i < BATCHES; i++) {
      var batch = new Batch(i, 1, 0, new ProducerId(1), i, QUARTER_MIB);
      var append = new Replicate.Append(segment, 0, List.of(batch));
      cluster.await(probe.send(broker, new Replicate(List.of(append))));
    }
  }

  private Duration timeOf(DataRequest<?> request, List<SimBroker> fillers) {
    Duration began = cluster.world().now();
    fillers.stream().map(filler -> probe.send(filler, request)).toList().forEach(cluster::await);
    return cluster.world().now().minus(began);
  }

  private DiskId diskOf(SimBroker broker) {
    return disks.stream()
        .filter(disk -> cluster.withDisk(disk).equals(broker))
        .findFirst()
        .orElseThrow();
  }
}

package dev.keel.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.Bytes;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.record.NewRecord;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicSettings;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.storage.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A seal carries each producer's last number, and must fit in an entry however many there are. */
class ManyProducersTest {
  /** Numbers this high take the most bytes. */
  private static final long FAR = 1L << 62;

  private final SimCluster cluster = new SimCluster(1, 3, StorageSettings.DEFAULT);

  @Test
  void aTopicWithManyProducersInEachRangeCanBeDeleted() {
    TopicDescription topic =
        cluster.createTopic("arrivals", TopicSettings.DEFAULT.withMinRanges(24));
    openWriters();
    for (Segment segment : topic.ranges()) {
      crowd(new Probe(cluster), writerOf(segment), segment, 0, 9000).forEach(cluster::await);
    }

    cluster.await(cluster.admin().deleteTopic("arrivals"));

    assertThat(cluster.await(cluster.admin().listTopics())).isEmpty();
  }

  @Test
  void aCrowdThatArrivesBeforeTheRollDoesNotJamTheRange() {
    Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
    openWriters();
    SimBroker writer = writerOf(segment);
    List<Probe> probes = IntStream.range(0, 200).mapToObj(i -> new Probe(cluster)).toList();
    List<CompletableFuture<Done>> sent = new ArrayList<>();
    for (Probe probe : probes) {
      sent.addAll(crowd(probe, writer, segment, sent.size(), 1000));
    }
    sent.forEach(answer -> cluster.runUntil(answer::isDone));

    cluster.publish("arrivals", "a1");

    assertThat(cluster.describe("arrivals").sealedSegments()).isEqualTo(1);
  }

  private void openWriters() {
    cluster.await(cluster.client().read("arrivals", Start.LATEST)).close();
  }

  private SimBroker writerOf(Segment segment) {
    return cluster.withDisk(segment.placement().writer());
  }

  /** Sends one record from each of {@code count} producers. */
  private static List<CompletableFuture<Done>> crowd(
      Probe probe, SimBroker writer, Segment segment, int first, int count) {
    RecordPacker packer = new RecordPacker(0);
    packer.add(NewRecord.of(keyIn(segment.keys()), ""));
    Bytes record = packer.finish();
    return IntStream.range(first, first + count)
        .mapToObj(
            i -> new Produce(segment.id(), new ProducerId(FAR + i), 0, new long[] {FAR}, record))
        .map(request -> probe.send(writer, request))
        .toList();
  }

  private static String keyIn(KeyRange range) {
    return IntStream.range(0, Integer.MAX_VALUE)
        .mapToObj(Integer::toString)
        .filter(key -> range.contains(KeyRange.hash(Bytes.utf8(key))))
        .findFirst()
        .orElseThrow();
  }
}

package dev.keel.lab.cluster.scenario.producing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.ProducerOptions;
import dev.keel.client.Receipt;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.NewRecord;
import dev.keel.common.Outcome;
import dev.keel.common.TopicSettings;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.RawClient;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.record.RecordPacker;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
      crowd(new RawClient(cluster), writerOf(segment), segment, 0, 9000).forEach(cluster::await);
    }

    cluster.await(cluster.admin().deleteTopic("arrivals"));

    assertThat(cluster.await(cluster.admin().listTopics())).isEmpty();
  }

  @Test
  void aCrowdThatArrivesBeforeTheRollDoesNotJamTheRange() {
    Segment segment = cluster.createTopic("arrivals").ranges().getFirst();
    openWriters();
    SimBroker writer = writerOf(segment);
    List<RawClient> probes = IntStream.range(0, 200).mapToObj(i -> new RawClient(cluster)).toList();
    List<CompletableFuture<?>> sent = new ArrayList<>();
    for (RawClient probe : probes) {
      sent.addAll(crowd(probe, writer, segment, sent.size(), 1000));
    }
    sent.forEach(answer -> cluster.runUntil(answer::isDone));

    cluster.publish("arrivals", "a1");

    assertThat(cluster.describe("arrivals").sealedSegments()).isEqualTo(1);
  }

  @Test
  void aResendThatTheRangeCanNoLongerJudgeIsUnknownAndNotStoredAgain() {
    cluster.createTopic("arrivals");
    SimClient feed = cluster.newClient();
    var producer = feed.keel().producer();
    cluster.await(producer.send("arrivals", "a", "a0"));
    cluster.brokers().forEach(broker -> cluster.world().cut(broker.machine(), feed.machine()));
    var resent = producer.send("arrivals", "a", "a1");

    passThrough(7, i -> new ProducerId(FAR + i));
    cluster.world().heal();
    cluster.runUntil(resent::isDone);
    cluster.await(producer.send("arrivals", "a", "a2"));

    assertThat(storedUnderA()).containsExactly("a0", "a1", "a2");
    assertThat(cluster.awaitFailure(resent).outcome()).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void aNameOutlastsAnyCrowdAndNewNamesWaitForOldOnesToAge() {
    cluster.createTopic("arrivals");
    cluster.await(sendAs("berth-7", "a1"));

    for (int thousands = 0; thousands < 70; thousands++) {
      IntStream.range(1000 * thousands, 1000 * (thousands + 1))
          .mapToObj(i -> sendAs("passer-" + i, ""))
          .toList()
          .forEach(answer -> cluster.runUntil(answer::isDone));
    }
    passThrough(7, i -> new ProducerId(FAR + i));
    cluster.await(sendAs("berth-7", "a1"));

    assertThat(storedUnderA()).containsExactly("a1");
    assertThat(cluster.awaitFailure(sendAs("berth-8", "a2")))
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.CONFLICT, Outcome.REFUSED);
    for (int hours = 0; hours < 24; hours++) {
      // Names are dated every ten minutes.
      letPass(Duration.ofMinutes(10));
      letPass(Duration.ofMinutes(50));
      cluster.awaitFailure(sendAs("berth-8", "a2"));
    }
    letPass(Duration.ofMinutes(25));
    cluster.await(sendAs("berth-8", "a2"));
  }

  /** Names are dated every ten minutes, so one is used in each of those. Asking renews a name. */
  @Test
  void aNameIsRememberedForADayAndAtMost25MinutesMoreWheneverItWasUsed() {
    cluster.createTopic("arrivals");
    int day = (int) Duration.ofDays(1).toMinutes();
    for (int minute = 0; minute < day + 35; minute++) {
      if (minute < 10) {
        cluster.await(sendAs("asked-in-time-" + minute, "first"));
        cluster.await(sendAs("asked-too-late-" + minute, "first"));
      } else if (minute == day / 2) {
        cluster.await(cluster.admin().split("arrivals", Bytes.EMPTY));
      } else if (minute > day && minute <= day + 10) {
        // A producer may go on sending for a minute without a report.
        cluster.await(sendAs("asked-in-time-" + (minute - day - 1), "resent"));
      } else if (minute >= day + 25) {
        cluster.await(sendAs("asked-too-late-" + (minute - day - 25), "new"));
      }
      letPass(Duration.ofSeconds(58));
    }

    assertThat(storedUnderA()).doesNotContain("resent").filteredOn("new"::equals).hasSize(10);
  }

  @Test
  void aNameThatHasExpiredBeginsAfreshThoughItsSegmentIsStillOpen() {
    cluster.createTopic("arrivals");
    cluster.await(sendAs("berth-7", "a1"));
    for (int days = 0; days < 3; days++) {
      letPass(Duration.ofDays(1));
    }

    cluster.await(sendAs("berth-7", "a2"));

    assertThat(storedUnderA()).containsExactly("a1", "a2");
  }

  private void letPass(Duration time) {
    cluster.brokers().forEach(broker -> broker.machine().clock().skip(time));
    cluster.runFor(Duration.ofSeconds(2));
  }

  private CompletableFuture<Receipt> sendAs(String name, String value) {
    return cluster
        .client()
        .producer(ProducerOptions.DEFAULT.named(name, 0))
        .send("arrivals", "a", value);
  }

  /** Has crowds of 10,000 producers, which is enough for a roll, offer one record each. */
  private void passThrough(int crowds, IntFunction<ProducerId> ids) {
    for (int i = 0; i < crowds; i++) {
      openWriters();
      Segment segment = cluster.describe("arrivals").ranges().getFirst();
      crowd(
              new RawClient(cluster),
              writerOf(segment),
              segment,
              IntStream.range(10_000 * i, 10_000 * (i + 1)).mapToObj(ids))
          .forEach(answer -> cluster.runUntil(answer::isDone));
      cluster.runFor(Duration.ofMillis(200));
    }
  }

  private List<String> storedUnderA() {
    return cluster.readValues("arrivals", Start.EARLIEST).stream()
        .filter(value -> !value.isEmpty())
        .toList();
  }

  private void openWriters() {
    cluster.await(cluster.client().read("arrivals", Start.LATEST)).close();
  }

  private SimBroker writerOf(Segment segment) {
    return cluster.withDisk(segment.placement().writer());
  }

  /** Sends one record from each of {@code count} producers. */
  private static List<CompletableFuture<Produce.Appended>> crowd(
      RawClient probe, SimBroker writer, Segment segment, int first, int count) {
    return crowd(
        probe,
        writer,
        segment,
        IntStream.range(first, first + count).mapToObj(i -> new ProducerId(FAR + i)));
  }

  private static List<CompletableFuture<Produce.Appended>> crowd(
      RawClient probe, SimBroker writer, Segment segment, Stream<ProducerId> producers) {
    RecordPacker packer = new RecordPacker(0);
    packer.add(NewRecord.of(keyIn(segment.keys()), ""));
    Bytes record = packer.finish();
    return producers
        .map(producer -> new Produce(segment.id(), producer, 0, new long[] {FAR}, record))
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

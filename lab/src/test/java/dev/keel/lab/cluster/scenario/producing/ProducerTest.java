package dev.keel.lab.cluster.scenario.producing;

import static dev.keel.common.Outcome.REFUSED;
import static dev.keel.common.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.client.Producer;
import dev.keel.client.ProducerOptions;
import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.NewRecord;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.scenario.fixture.KeyedLoad;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.result.Failure;
import dev.keel.simulator.Drive;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProducerTest {
  private static final Duration A_MOMENT = Duration.ofMillis(100);
  private static final ProducerOptions HASTY =
      ProducerOptions.DEFAULT.withTimeout(Duration.ofSeconds(3));
  private static final ProducerOptions NAMED = HASTY.named("berth-7", 0);

  private final SimCluster cluster = new SimCluster(1);
  private final SimClient feed = cluster.newClient();

  @BeforeEach
  void createTheTopic() {
    cluster.createTopic("arrivals");
  }

  @Test
  void aRecordWhoseAcknowledgmentIsLostJustBeforeASplitIsStoredOnce() {
    var producer = underWay(ProducerOptions.DEFAULT);
    deafen();
    var sent = send(producer, "a1", "b1", "c1", "a2");
    cluster.runFor(Duration.ofSeconds(2));
    cluster.await(cluster.admin().split("arrivals", Bytes.utf8("a")));
    cluster.world().heal();
    sent.forEach(cluster::await);

    assertThat(stored()).containsExactly("a0", "a1", "b1", "c1", "a2");
  }

  @Test
  void aRecordWhoseAcknowledgmentIsLostJustBeforeItsWriterRestartsIsStoredOnce() {
    var producer = underWay(ProducerOptions.DEFAULT);
    deafen();
    var sent = producer.send("arrivals", "a", "a1");
    cluster.runFor(Duration.ofSeconds(2));
    cluster.writerOf("arrivals").restart();
    cluster.publish("arrivals", "a2");
    cluster.world().heal();

    assertThat(cluster.await(sent).id()).isEmpty();
    assertThat(stored()).containsExactly("a0", "a1", "a2");
  }

  @Test
  void aReceiptHasTheIdThatReadersGetUnlessItsRecordWasADuplicate() {
    cluster.await(feed.keel().producer(NAMED).send("arrivals", "a", "a1"));
    var successor = feed.keel().producer(NAMED);
    var receipts =
        Stream.of("a1", "b1", "a2")
            .map(value -> successor.send("arrivals", value.substring(0, 1), value))
            .toList();
    var ids = receipts.stream().map(receipt -> cluster.await(receipt).id()).toList();

    var read = cluster.read("arrivals", Start.EARLIEST).records();
    assertThat(ids)
        .containsExactly(
            Optional.empty(), Optional.of(read.get(1).id()), Optional.of(read.get(2).id()));
  }

  @Test
  void aRecordThatMayBeInADeletedTopicIsNotSentAgainToItsNamesake() {
    var producer = underWay(ProducerOptions.DEFAULT);
    deafen();
    var sent = producer.send("arrivals", "a", "a1");
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(stored()).contains("a1");
    cluster.await(cluster.admin().deleteTopic("arrivals"));
    cluster.createTopic("arrivals");
    cluster.world().heal();

    assertThat(cluster.awaitFailure(sent).isRefusal()).isFalse();
    cluster.await(producer.send("arrivals", "a", "a2"));
    assertThat(stored()).containsExactly("a2");
  }

  @Test
  void keysKeepTheirOrderThroughSplitsMergesAndBrokenConnections() {
    var feeds = new KeyedLoad(cluster, "arrivals", 2, 16).at(2000);
    for (int round = 0; round < 5; round++) {
      cluster.await(cluster.admin().split("arrivals", Bytes.utf8("a")));
      cluster.runFor(A_MOMENT);
      cluster.await(cluster.admin().merge("arrivals", Bytes.utf8("a")));
      cluster.writerOf("arrivals").restart();
      cluster.runFor(Duration.ofSeconds(1));
    }

    feeds.audit();
  }

  @Test
  void aRecordThatReachesNoBrokerInTimeIsRefusedAndNeverStored() {
    var producer = feed.keel().producer(HASTY);
    deafen();
    Duration start = cluster.world().now();

    var failure = cluster.awaitFailure(producer.send("arrivals", "a", "a1"));

    assertThat(cluster.world().now().minus(start))
        .isBetween(HASTY.timeout(), HASTY.timeout().multipliedBy(2));
    assertThat(failure)
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.UNAVAILABLE, REFUSED);
    cluster.world().heal();
    assertThat(stored()).isEmpty();
  }

  @Test
  void aRecordThatIsSentAndNeverAnsweredIsUnknown() {
    var producer = underWay(HASTY);
    deafen();

    var failure = cluster.awaitFailure(producer.send("arrivals", "a", "a1"));

    assertThat(failure.outcome()).isEqualTo(UNKNOWN);
    assertThat(stored()).containsExactly("a0", "a1");
  }

  @Test
  void aRecordInFlightFailsOnTimeAndLaterOnesCarryOn() {
    var producer = underWay(HASTY);
    cluster
        .brokers()
        .forEach(broker -> broker.machine().drive().slowFlushesBy(Duration.ofMinutes(1)));
    Duration start = cluster.world().now();

    var failure = cluster.awaitFailure(producer.send("arrivals", "a", "a1"));

    assertThat(cluster.world().now().minus(start))
        .isBetween(HASTY.timeout(), HASTY.timeout().plusMillis(200));
    assertThat(failure.outcome()).isEqualTo(UNKNOWN);
    endSlowFlushes();
    cluster.runFor(Duration.ofSeconds(10));
    cluster.await(producer.send("arrivals", "a", "a2"));
    assertThat(stored()).containsExactly("a0", "a1", "a2");
  }

  @Test
  void aProducerWhoseTimeoutIsShorterThanItsBackoffRecoversFromAnOutage() {
    var producer = underWay(ProducerOptions.DEFAULT.withTimeout(A_MOMENT));
    cluster.brokers().forEach(broker -> broker.machine().kill());
    for (int i = 0; i < 100; i++) {
      cluster.awaitFailure(producer.send("arrivals", "a", "lost" + i));
    }
    cluster.brokers().forEach(SimBroker::start);
    cluster.runFor(Duration.ofSeconds(20));
    cluster.await(feed.keel().producer().send("arrivals", "a", "a1"));

    cluster.await(producer.send("arrivals", "a", "a2"));

    assertThat(stored()).containsExactly("a0", "a1", "a2");
  }

  @Test
  void aProducerWhoseTimeoutIsShorterThanALookUpStillLearnsTheWay() {
    var producer = feed.keel().producer(ProducerOptions.DEFAULT.withTimeout(A_MOMENT));
    SimBroker leader = cluster.leaderFor("arrivals");
    cluster.await(feed.keel().clusterAdmin().describeTopic("arrivals"));
    Duration eachWay = A_MOMENT.multipliedBy(2);
    cluster.world().setLatency(feed.machine(), leader.machine(), eachWay, eachWay);
    Duration start = cluster.world().now();

    var failure = cluster.awaitFailure(producer.send("arrivals", "a", "a1"));

    assertThat(cluster.world().now().minus(start)).isBetween(A_MOMENT, A_MOMENT.plusMillis(200));
    assertThat(failure.outcome()).isEqualTo(REFUSED);
    cluster.runFor(Duration.ofSeconds(1));
    var next = producer.send("arrivals", "a", "a2");
    cluster.runUntil(next::isDone);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(stored()).containsExactly("a2");
  }

  @Test
  void anOversizedRecordIsRefusedAndItsNeighboursAreStored() {
    var sent =
        send(feed.keel().producer(), "a1", "a".repeat(ClusterMap.DEFAULT_MAX_RECORD_BYTES), "a3");

    assertThat(cluster.awaitFailure(sent.get(1)))
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.TOO_LARGE, REFUSED);
    assertThat(stored()).containsExactly("a1", "a3");
  }

  @Test
  void aNamedProducerStoresTheRecordsBeforeAnOversizedOneAndNoneAfterIt() {
    var producer = feed.keel().producer(ProducerOptions.DEFAULT.named("feed", 0));
    var sent = send(producer, "a1", "a2", "a".repeat(ClusterMap.DEFAULT_MAX_RECORD_BYTES), "a4");

    cluster.await(sent.get(1));
    assertThat(cluster.awaitFailure(sent.get(2)).code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(cluster.awaitFailure(sent.get(3)).outcome()).isEqualTo(REFUSED);
    assertThat(stored()).containsExactly("a1", "a2");
  }

  @Test
  void aHeaderThatIsNoTextIsRefused() {
    assertThatThrownBy(() -> new NewRecord(Bytes.EMPTY, Bytes.EMPTY, Map.of("\ud800", "1")))
        .hasMessageContaining("surrogate");
  }

  @Test
  void aFullBufferRefusesUntilThereIsRoom() {
    var producer = feed.keel().producer(ProducerOptions.DEFAULT.withBufferBytes(1));
    var sent = send(producer, "a1", "a2");
    assertThat(producer.hasRoom()).isFalse();

    assertThat(cluster.awaitFailure(sent.get(1)))
        .extracting(Failure::code, Failure::outcome)
        .containsExactly(ErrorCode.OVERLOADED, REFUSED);
    cluster.await(producer.room());
    cluster.await(producer.send("arrivals", "a", "a3"));

    assertThat(stored()).containsExactly("a1", "a3");
  }

  @Test
  void aFlushWaitsForEarlierRecordsAndNotForLaterOnes() {
    cluster.createTopic("departures");
    var producer = underWay(ProducerOptions.DEFAULT);
    var earlier = producer.send("arrivals", "a", "a1");
    var flushed = producer.flush().thenApply(done -> earlier.isDone());
    var later = producer.send("departures", "a", "a2");

    assertThat(cluster.await(flushed)).isTrue();
    assertThat(later).isNotDone();
  }

  @Test
  void aRecordSentAfterItsTopicWasMadeIsNotToldThatThereIsNone() {
    var producer = underWay(ProducerOptions.DEFAULT);
    assertThat(cluster.awaitFailure(producer.send("departures", "a", "a0")).code())
        .isEqualTo(ErrorCode.NO_SUCH_TOPIC);
    deafen();
    var early = producer.send("departures", "a", "a1");
    cluster.runFor(A_MOMENT);
    cluster.createTopic("departures");
    var late = producer.send("departures", "a", "a2");
    cluster.runFor(A_MOMENT);
    cluster.world().heal();

    assertThat(cluster.awaitFailure(early).code()).isEqualTo(ErrorCode.NO_SUCH_TOPIC);
    cluster.await(late);
    assertThat(cluster.readValues("departures", Start.EARLIEST)).containsExactly("a2");
  }

  @Test
  void nothingIsKeptOfATopicThatDoesNotExist() {
    var producer = feed.keel().producer();
    var name = sendToMissingTopic(producer);

    System.gc();

    assertThat(name.get()).isNull();
    cluster.await(producer.send("arrivals", "a", "a1"));
  }

  @Test
  void headersAreStoredAsTheyWereWhenSent() {
    var producer = feed.keel().producer();
    Map<String, String> headers = new HashMap<>();
    for (String ship : List.of("Ada", "Bea")) {
      headers.put("ship", ship);
      var unused = producer.send("arrivals", new NewRecord(Bytes.EMPTY, Bytes.EMPTY, headers));
    }
    cluster.await(producer.flush());

    assertThat(cluster.read("arrivals", Start.EARLIEST).records())
        .extracting(record -> record.headers().get("ship"))
        .containsExactly("Ada", "Bea");
  }

  @Test
  void aNamedProducerStopsAtItsFirstFailureAndItsSuccessorStoresNothingTwice() {
    var first = underWay(NAMED);
    deafen();
    assertThat(cluster.awaitFailure(first.send("arrivals", "a", "a1")).outcome())
        .isEqualTo(UNKNOWN);
    cluster.world().heal();
    assertThat(cluster.awaitFailure(first.send("arrivals", "a", "a2")).outcome())
        .isEqualTo(REFUSED);
    cluster.await(cluster.admin().split("arrivals", Bytes.utf8("a")));

    send(cluster.client().producer(HASTY.named("berth-7", 1)), "a1", "a2").forEach(cluster::await);

    assertThat(stored()).containsExactly("a0", "a1", "a2");
  }

  @Test
  void aNamedProducerWhoseBufferOverflowsFinishesWhatItHadTakenAndTakesNoMore() {
    var producer = feed.keel().producer(NAMED.withBufferBytes(1));
    var sent = send(producer, "a1", "a2");

    cluster.await(sent.getFirst());
    assertThat(cluster.awaitFailure(producer.send("arrivals", "a", "a3")).code())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(stored()).containsExactly("a1");
  }

  @Test
  void whatWasSentBeforeACloseCarriesOnAndWhatComesAfterIsRefused() {
    for (var options : List.of(HASTY, NAMED)) {
      var producer = feed.keel().producer(options);
      var before = producer.send("arrivals", "a", "a1");
      producer.close();

      assertThat(cluster.awaitFailure(producer.send("arrivals", "a", "a2")).code())
          .isEqualTo(ErrorCode.CLOSED);
      cluster.await(before);
    }
    assertThat(stored()).containsExactly("a1", "a1");
  }

  /** A producer that has stored {@code a0}, and so knows the way. */
  private Producer underWay(ProducerOptions options) {
    var producer = feed.keel().producer(options);
    cluster.await(producer.send("arrivals", "a", "a0"));
    return producer;
  }

  /** The brokers hear the feed, but their answers are held up. */
  private void deafen() {
    cluster.brokers().forEach(broker -> cluster.world().cut(broker.machine(), feed.machine()));
  }

  /** Each flush that a drive has already taken still lasts up to a minute, whatever Keel does. */
  private void endSlowFlushes() {
    var drives = cluster.brokers().stream().map(broker -> broker.machine().drive()).toList();
    drives.forEach(drive -> drive.slowFlushesBy(Duration.ZERO));
    cluster.world().runUntil(() -> drives.stream().noneMatch(Drive::isBusy), Duration.ofMinutes(5));
  }

  private WeakReference<String> sendToMissingTopic(Producer producer) {
    String name = "missing".repeat(2);
    cluster.awaitFailure(producer.send(name, "a", "a0"));
    return new WeakReference<>(name);
  }

  private static List<CompletableFuture<?>> send(Producer producer, String... values) {
    return Arrays.stream(values)
        .<CompletableFuture<?>>map(value -> producer.send("arrivals", value.substring(0, 1), value))
        .toList();
  }

  private List<String> stored() {
    return cluster.readValues("arrivals", Start.EARLIEST);
  }
}

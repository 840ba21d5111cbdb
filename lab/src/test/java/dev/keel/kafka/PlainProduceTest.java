package dev.keel.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.Mark;
import dev.keel.simulator.testing.Reaches;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka producers without idempotence, which share a client id and never retry. */
class PlainProduceTest {
  private static final String TOPIC = "arrivals";
  private static final MetadataRequest ONE_TOPIC =
      new MetadataRequest.Builder(List.of(TOPIC), false).build((short) 9);
  private static final MetadataRequest ALL_TOPICS =
      MetadataRequest.Builder.allTopics().build((short) 9);

  private final SimCluster cluster = new SimCluster(1);
  private final Map<SimBroker, SimListener> listeners = new HashMap<>();
  private KafkaExchange lastExchange = SimListener.newExchange();

  @BeforeEach
  void startListeners() {
    cluster.createTopic(TOPIC);
    for (SimBroker broker : cluster.brokers()) {
      broker.announceKafka(SimListener.settingsOf(broker).endpoint());
      broker.restart();
      cluster.runFor(Duration.ofSeconds(10));
      listeners.put(broker, SimListener.of(broker, cluster, cluster.newClient().keel()));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "true, 0", "true, 1"})
  void itsRecordsKeepTheirOrderThoughAListenerStalls(boolean leaderChanges, int acks) {
    SimBroker first = leader();
    SimClient slow = cluster.newClient();
    ProduceResponder old = SimListener.of(first, cluster, slow.keel()).connect();
    ProduceResponder next = leaderChanges ? connect(cluster.othersThan(first).getFirst()) : old;

    slow.machine().pause();
    var answers = List.of(send(old, acks, "a1"), send(next, acks, "a2"));
    cluster.runFor(Duration.ofSeconds(1));
    slow.machine().resume();
    answers.forEach(cluster::await);

    assertThat(stored()).as("the key's records").contains("a2").isSorted();
    assertThat(answers.getFirst().join())
        .isEqualTo(leaderChanges ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.NONE);
  }

  /** The batch has passed the listener's own check. A split gives its key a new writer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Reaches(
      inSomeCase = {Mark.WRITER_REFUSED_ENDED_LEADER_EPOCH, Mark.VNODE_REFUSED_ENDED_LEADER_EPOCH})
  void aBatchThatStallsBehindItsListenerIsNotStoredAfterALaterOne(boolean rangeSplits) {
    SimClient slow = cluster.newClient();
    SimBroker preferred = leaderNamedBy(leader(), kafkaJs());
    ProduceResponder old =
        SimListener.of(cluster.othersThan(preferred).getFirst(), cluster, slow.keel()).connect();
    store(old, "a0");

    slow.machine().pause();
    var stalled = send(old, 1, "a1");
    store(connect(leaderNamedBy(preferred, kafkaJs())), "a2");
    if (rangeSplits) {
      cluster.await(cluster.admin().split(TOPIC, Bytes.utf8("a")));
    }
    slow.machine().resume();

    assertThat(cluster.await(stalled)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(stored()).containsExactly("a0", "a2");
  }

  @Test
  void aFormerLeaderRefusesABatchWholeAndEndsItsConnection() {
    cluster.await(cluster.admin().split(TOPIC, Bytes.utf8("a")));
    SimBroker first = leader();
    ProduceResponder old = connect(first);
    store(old, "a0", "b0", "c0", "d0", "e0", "f0");
    store(connect(failOver(first, ONE_TOPIC)), "a2");

    assertThat(cluster.await(send(old, 0, "a1", "b1", "c1", "d1", "e1", "f1")))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);

    assertThat(lastExchange.isLast()).isTrue();
    assertThat(listenerOf(first).counted).containsExactly("NOT_LEADER_OR_FOLLOWER");
    assertThat(stored()).hasSize(7).noneMatch(value -> value.endsWith("1"));
  }

  @Test
  void aBatchFromAnEarlierEpochIsRefusedThoughItsListenerLeadsAgain() {
    SimBroker first = leader();
    ProduceResponder old = connect(first);
    store(old, "a0");
    SimBroker standIn = failOver(first, ONE_TOPIC);
    store(connect(standIn), "a2");
    assertThat(failOver(standIn, ONE_TOPIC)).isEqualTo(first);

    assertThat(cluster.await(send(old, 1, "a1"))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    store(connect(first), "a3");

    assertThat(stored()).containsExactly("a0", "a2", "a3");
  }

  /** One began at the stand-in of a leader that has returned, and does not ask again. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void aProducerThatBeginsAfterALeadersReturnHarmsNoOther(int acksAtStandIn, boolean asksForAll) {
    MetadataRequest question = asksForAll ? ALL_TOPICS : ONE_TOPIC;
    SimBroker first = leader();
    store(connect(first), "w");
    ProduceResponder atStandIn = connect(failOver(first, question));
    ProduceResponder later = connect(leaderNamedBy(first, question));

    for (int i = 0; i < 5; i++) {
      var unheard = send(atStandIn, acksAtStandIn, "x" + i);
      store(later, "y" + i);
      cluster.await(unheard);
    }

    assertThat(stored()).hasSize(11).doesNotHaveDuplicates();
  }

  @Test
  void aNewProducersFirstRecordIsStoredThoughTheLastUsedAStandIn() {
    SimBroker first = leader();
    first.machine().pause();
    cluster.runFor(Duration.ofSeconds(2));
    ProduceResponder earlier =
        connect(leaderNamedBy(cluster.othersThan(first).getFirst(), ONE_TOPIC));
    store(earlier, "a1");
    earlier.close();
    first.machine().resume();
    cluster.runFor(Duration.ofSeconds(10));

    store(connect(leaderNamedBy(first, ONE_TOPIC)), "a2");

    assertThat(stored()).containsExactly("a1", "a2");
  }

  @Test
  void aShortPauseLosesNothingThoughAnotherProducerAsksMeanwhile() {
    SimBroker first = leader();
    ProduceResponder connection = connect(first);
    store(connection, "a1");

    first.machine().pause();
    cluster.runFor(Duration.ofSeconds(8));
    assertThat(leaderNamedBy(cluster.othersThan(first).getFirst(), ONE_TOPIC)).isEqualTo(first);
    first.machine().resume();
    cluster.await(send(connection, 0, "a2"));

    assertThat(stored()).containsExactly("a1", "a2");
  }

  @Test
  void aLeaderWhoseProcessHasDiedIsNotWaitedFor() {
    SimBroker first = leader();
    store(connect(first), "a1");

    first.machine().kill();
    cluster.runFor(Duration.ofMillis(1500));

    assertThat(leaderNamedBy(cluster.othersThan(first).getFirst(), ONE_TOPIC)).isNotEqualTo(first);
  }

  @Test
  void batchesAtAnotherListenerNeverMoveTheLeadership() {
    SimBroker first = leader();
    ProduceResponder atLeader = connect(first);
    store(atLeader, "a1");

    for (SimBroker other : cluster.othersThan(first)) {
      assertThat(cluster.await(send(connect(other), 0, "x")))
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }
    cluster.runFor(Duration.ofSeconds(2));
    store(atLeader, "a2");

    assertThat(stored()).containsExactly("a1", "a2");
  }

  @Test
  void ofFirstBatchesAtSeveralListenersOneIsStored() {
    var answers = cluster.brokers().stream().map(broker -> send(connect(broker), 1, "a")).toList();

    assertThat(answers.stream().map(cluster::await)).containsOnlyOnce(Errors.NONE);
    assertThat(stored()).containsExactly("a");
  }

  @Test
  void aProducerThatAsksOnlyItsCutOffLeaderGetsAnother() {
    SimBroker first = leader();
    store(connect(leaderNamedBy(first, ONE_TOPIC)), "a1");
    cluster.isolate(first);
    cluster.runFor(Duration.ofSeconds(2));

    cluster.await(send(connect(leaderNamedBy(first, ONE_TOPIC)), 1, "x"));
    cluster.runFor(Duration.ofMillis(100));

    store(connect(leaderNamedBy(first, ONE_TOPIC)), "a2");
  }

  @Test
  void aConnectionCarriesOnInATopicThatIsMadeAgain() {
    ProduceResponder connection = connect(leader());
    store(connection, "a1");
    cluster.await(cluster.admin().deleteTopic(TOPIC));
    cluster.createTopic(TOPIC);
    cluster.runFor(Duration.ofSeconds(2));

    store(connection, "a2");

    assertThat(stored()).containsExactly("a2");
  }

  /** Pauses a broker until it has a successor, and returns that. */
  private SimBroker failOver(SimBroker leader, MetadataRequest question) {
    leader.machine().pause();
    cluster.runFor(Duration.ofSeconds(12));
    SimBroker successor = leaderNamedBy(cluster.othersThan(leader).getFirst(), question);
    leader.machine().resume();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(successor).isNotEqualTo(leader);
    return successor;
  }

  /** Its leader is elected though the last has not failed, so no segment is sealed. */
  private static MetadataRequest kafkaJs() {
    return new MetadataRequest.Builder(List.of(TOPIC), true).build((short) 6);
  }

  private SimBroker leader() {
    return leaderNamedBy(cluster.brokers().getFirst(), ONE_TOPIC);
  }

  private SimBroker leaderNamedBy(SimBroker asked, MetadataRequest question) {
    var answer =
        listenerOf(asked)
            .metadata
            .describe(question, SimListener.FEED, false, SimListener.newExchange());
    String host =
        new MetadataResponse(cluster.await(answer), question.version())
            .buildCluster()
            .partitionsForTopic(TOPIC)
            .getFirst()
            .leader()
            .host();
    return cluster.brokers().stream()
        .filter(broker -> broker.address().host().equals(host))
        .findAny()
        .orElseThrow();
  }

  private SimListener listenerOf(SimBroker broker) {
    return requireNonNull(listeners.get(broker));
  }

  private ProduceResponder connect(SimBroker broker) {
    return listenerOf(broker).connect();
  }

  private List<String> stored() {
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }

  private void store(ProduceResponder connection, String... values) {
    assertThat(cluster.await(send(connection, 1, values))).isEqualTo(Errors.NONE);
  }

  /** The first letter of each value is its key. */
  private CompletableFuture<Errors> send(ProduceResponder connection, int acks, String... values) {
    SimpleRecord[] records =
        Stream.of(values)
            .map(
                value ->
                    new SimpleRecord(
                        0, value.substring(0, 1).getBytes(UTF_8), value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    lastExchange = SimListener.newExchange();
    return SimListener.produce(
            connection,
            TOPIC,
            MemoryRecords.withRecords(Compression.NONE, records),
            acks,
            lastExchange)
        .thenApply(response -> Errors.forCode(response.errorCode()));
  }
}

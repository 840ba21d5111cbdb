package dev.keel.kafka;

import static dev.keel.kafka.SimListener.settingsOf;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.gateway.http.MemoryBudget;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.KafkaEndpoint;
import dev.keel.simulator.testing.ExpectedToFail;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A producer with several senders that changes leader, as KafkaJS. It has one counter, and a lock
 * for each node id. An attempt takes its numbers under the lock, and gives them back if it fails.
 */
class KafkaJsFailoverTest extends IdempotentProducerScenario {
  private static final short METADATA_VERSION = 6;

  private final Map<Integer, CompletableFuture<Errors>> locks = new HashMap<>();
  private int counter;

  @BeforeEach
  void startListeners() {
    cluster.createTopic(TOPIC);
    cluster.brokers().forEach(broker -> restart(broker, settingsOf(broker).endpoint()));
  }

  /** The first answer is lost, and another sender takes number 0 for a request that is not read. */
  @Test
  void aResendAtTheNextLeaderIsStoredOnce() {
    Node old = leaderNamedBy(cluster.brokers().getFirst());
    var lost = storeWithoutAnswer(old, "a");
    var unread = new CompletableFuture<Errors>();
    var unused = attempt(old, 1, sequence -> unread);
    Node next = freeze(old);

    lost.complete(Errors.REQUEST_TIMED_OUT);
    var resend = attempt(next, "a");
    cluster.runFor(Duration.ofSeconds(5));
    unread.complete(Errors.REQUEST_TIMED_OUT);

    assertThat(cluster.await(resend)).isEqualTo(Errors.NONE);
    assertThat(stored()).containsExactly("a");
    assertThat(cluster.await(attempt(next, "a"))).as("an equal record").isEqualTo(Errors.NONE);
    assertThat(stored()).containsExactly("a", "a");
  }

  /** A batch of ten times out after others have been sent, and ten is taken off the counter. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 20})
  void itGoesOnAfterABatchHasTimedOutAtTheLastLeader(int sentMeanwhile) {
    Node old = leaderNamedBy(cluster.brokers().getFirst());
    var lost = storeWithoutAnswer(old, "a b c d e f g h i j".split(" "));
    Node next = freeze(old);
    Map<String, CompletableFuture<Errors>> sends = new HashMap<>();
    for (int i = 0; i < sentMeanwhile; i++) {
      sends.put("k" + i, attempt(next, "k" + i));
    }
    cluster.runFor(Duration.ofSeconds(5));
    lost.complete(Errors.REQUEST_TIMED_OUT);

    List<Errors> answers = new ArrayList<>();
    while (answers.size() < 24 && !answers.contains(Errors.NONE)) {
      cluster.runFor(Duration.ofSeconds(5));
      String key = "later" + answers.size();
      answers.add(cluster.await(sends.computeIfAbsent(key, unused -> attempt(next, key))));
    }

    List<String> acknowledged =
        sends.entrySet().stream()
            .filter(send -> cluster.await(send.getValue()) == Errors.NONE)
            .map(Map.Entry::getKey)
            .toList();
    assertThat(stored()).doesNotHaveDuplicates().containsAll(acknowledged);
    assertThat(answers).as("the later sends").contains(Errors.NONE);
  }

  /** KafkaJS would relabel its connection to a former leader, and never release the lock. */
  @Test
  void itsSeedsNeverLeadThoughAllOthersFail() {
    Set<Node> listed = new HashSet<>();
    for (SimBroker survivor : cluster.brokers()) {
      cluster.othersThan(survivor).forEach(other -> other.machine().pause());
      for (int step = 0; step < 30; step++) {
        listed.addAll(askAt(survivor, List.of()).brokers());
        cluster.runFor(Duration.ofMillis(100));
      }
      cluster.othersThan(survivor).forEach(other -> other.machine().resume());
      cluster.runFor(Duration.ofSeconds(10));
    }

    assertThat(listed.stream().map(Node::id).distinct()).as("the leader and two seeds").hasSize(3);
    assertThat(listed.stream().map(Node::host)).doesNotHaveDuplicates();
  }

  /** Java's producer 2.0 is shown the same, and never goes back to {@code bootstrap.servers}. */
  @Test
  void noMinorityOfTheListenersIsAllThatItKnows() {
    var listed = askAt(cluster.brokers().getFirst(), List.of(TOPIC)).brokers();

    assertThat(listed.stream().map(Node::host).distinct())
        .hasSizeGreaterThan(cluster.brokers().size() / 2);
  }

  @Test
  void theListenerThatItSendsToIsNotItsSeedAfterOthersAreAdded() {
    SimBroker first = addListenersUntilTheLeaderIsASeed();

    assertThat(seedsIn(askAt(first, List.of(TOPIC), true)))
        .isNotEmpty()
        .doesNotContain(first.address().host());
  }

  @Test
  void andItStaysItsLeader() {
    SimBroker first = addListenersUntilTheLeaderIsASeed();

    assertThat(askAt(first, List.of(TOPIC), true).controller().host())
        .isEqualTo(first.address().host());
  }

  /** Sends that wait for the lock still go to the former leader. */
  @Test
  @ExpectedToFail(bug = 327, with = "the seeds")
  void norIfItsConnectionWasResetMeanwhile() {
    SimBroker first = addListenersUntilTheLeaderIsASeed();

    assertThat(seedsIn(askAt(first, List.of(TOPIC), false)))
        .as("the seeds")
        .doesNotContain(first.address().host());
  }

  /** The retry of a send to several leaders can leave a topic out. */
  @Test
  void allItsTopicsHaveOneLeader() {
    List<String> topics = List.of("a", "b", "c", "d", "e", "f");
    topics.forEach(cluster::createTopic);

    var shown = askAt(cluster.brokers().getFirst(), topics).buildCluster();

    assertThat(topics.stream().map(topic -> shown.partitionsForTopic(topic).getFirst().leader()))
        .containsOnly(shown.controller());
  }

  /** It sends one if its connection to the leader bears another node's id. */
  @Test
  void aRequestWithoutItsRecordsIsNotAcknowledged() {
    var answer =
        connect()
            .produce(
                new ProduceRequestData(),
                SimListener.PRODUCE_VERSION,
                SimListener.FEED,
                new KafkaExchange(new MemoryBudget(1 << 20)));

    assertThat(new ProduceResponse(cluster.await(answer)).errorCounts())
        .containsOnlyKeys(Errors.INVALID_REQUEST);
  }

  private CompletableFuture<Errors> attempt(Node leader, String... keys) {
    return attempt(leader, keys.length, sequence -> send(connectTo(leader), 0, sequence, keys));
  }

  private CompletableFuture<Errors> attempt(
      Node leader, int records, IntFunction<CompletableFuture<Errors>> request) {
    CompletableFuture<Errors> answered =
        locks
            .getOrDefault(leader.id(), completedFuture(Errors.NONE))
            .thenCompose(
                released -> {
                  counter += records;
                  return request.apply(counter - records);
                })
            .whenComplete((error, thrown) -> counter -= error == Errors.NONE ? 0 : records);
    locks.put(leader.id(), answered);
    return answered;
  }

  /** The attempt ends once the result is completed. */
  private CompletableFuture<Errors> storeWithoutAnswer(Node leader, String... keys) {
    var heard = new CompletableFuture<Errors>();
    var unused =
        attempt(
            leader,
            keys.length,
            sequence -> {
              assertThat(answer(connectTo(leader), 0, sequence, keys)).isEqualTo(Errors.NONE);
              return heard;
            });
    return heard;
  }

  /** Returns the listener that was the only one. */
  private SimBroker addListenersUntilTheLeaderIsASeed() {
    SimBroker first = brokerAt(seedsIn(askAt(cluster.brokers().getFirst(), List.of())).getFirst());
    cluster.othersThan(first).forEach(other -> restart(other, null));
    assertThat(leaderNamedBy(first).host()).isEqualTo(first.address().host());
    cluster.othersThan(first).forEach(other -> restart(other, settingsOf(other).endpoint()));
    return first;
  }

  private void restart(SimBroker broker, @Nullable KafkaEndpoint listener) {
    broker.announceKafka(listener);
    broker.restart();
    cluster.runFor(Duration.ofSeconds(10));
  }

  private static List<String> seedsIn(MetadataResponse answer) {
    return answer.brokers().stream()
        .filter(node -> !node.equals(answer.controller()))
        .map(Node::host)
        .toList();
  }

  private SimBroker brokerAt(String host) {
    return cluster.brokers().stream()
        .filter(broker -> broker.address().host().equals(host))
        .findAny()
        .orElseThrow();
  }

  /** Returns the next leader. */
  private Node freeze(Node leader) {
    SimBroker frozen = brokerAt(leader.host());
    frozen.machine().pause();
    cluster.runFor(Duration.ofSeconds(25));
    Node next = leaderNamedBy(cluster.othersThan(frozen).getFirst());
    assertThat(next.host()).isNotEqualTo(leader.host());
    return next;
  }

  private ProduceResponder connectTo(Node leader) {
    return connect(new Address(leader.host(), leader.port()));
  }

  private Node leaderNamedBy(SimBroker listener) {
    return askAt(listener, List.of(TOPIC))
        .buildCluster()
        .partitionsForTopic(TOPIC)
        .getFirst()
        .leader();
  }

  private MetadataResponse askAt(SimBroker listener, List<String> topics) {
    return askAt(listener, topics, false);
  }

  private MetadataResponse askAt(SimBroker listener, List<String> topics, boolean producesHere) {
    return new MetadataResponse(
        cluster.await(
            SimListener.of(listener, cluster, cluster.client())
                .metadata
                .describe(
                    new MetadataRequest.Builder(topics, false).build(METADATA_VERSION),
                    SimListener.FEED,
                    producesHere,
                    new KafkaExchange(new MemoryBudget(1 << 20)))),
        METADATA_VERSION);
  }
}

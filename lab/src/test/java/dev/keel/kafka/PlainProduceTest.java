package dev.keel.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Start;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.runtime.access.Authenticator;
import dev.keel.simulator.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Kafka producer without idempotence, which never retries. */
class PlainProduceTest {
  private static final String TOPIC = "arrivals";

  private record Listener(SimClient client, Address address, PlainStreams streams) {
    Machine machine() {
      return client.machine();
    }
  }

  private final SimCluster cluster = new SimCluster(1);
  private long boots;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsRecordsKeepTheirOrderThoughAListenerStalls(boolean leaderChanges) {
    cluster.createTopic(TOPIC);
    Listener slow = start("slow");
    ProduceResponder old = connectTo(slow);
    ProduceResponder next = leaderChanges ? connectTo(start("next")) : old;

    slow.machine().pause();
    var answers = List.of(send(old, "a1"), send(next, "a2"));
    cluster.runFor(Duration.ofSeconds(1));
    slow.machine().resume();
    answers.forEach(cluster::await);

    assertThat(cluster.readValues(TOPIC, Start.EARLIEST))
        .as("the key's records")
        .contains("a2")
        .isSorted();
  }

  /** The old leader stalls at each step of the batch's way in turn. */
  @Test
  void orStallsAfterItHasCheckedThatItLeads() {
    cluster.createTopic(TOPIC);
    Listener slow = start("slow");
    Listener next = start("next");
    int value = 1000;
    for (int micros = 0; micros < 3000; micros += 100) {
      ProduceResponder old = connectUntilTaken(slow, "a" + value++);
      var first = send(old, "a" + value++);
      cluster.runFor(Duration.ofNanos(1000L * micros));
      slow.machine().pause();
      connectUntilTaken(next, "a" + value++);
      slow.machine().resume();
      cluster.await(first);
    }

    assertThat(stored()).hasSizeGreaterThan(60).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void orTheLeaderChangesBackWhileTheSecondStalls() {
    cluster.createTopic(TOPIC);
    Listener slow = start("slow");
    ProduceResponder first = connectUntilTaken(start("first"), "a1");

    slow.machine().pause();
    var late = send(connectTo(slow), "a2");
    assertThat(cluster.await(send(first, "a3"))).isEqualTo(Errors.NONE);
    slow.machine().resume();

    assertThat(cluster.await(late)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
    assertThat(stored()).containsExactly("a1", "a3");
  }

  @Test
  void nothingIsRefusedWhileTheLeaderStays() {
    cluster.createTopic(TOPIC);
    Listener leader = start("leader");
    List<ProduceResponder> producers = List.of(connectTo(leader), connectTo(leader));
    assertThat(IntStream.range(0, 6).mapToObj(i -> send(producers.get(i % 2), "a" + i)).toList())
        .allMatch(answer -> cluster.await(answer) == Errors.NONE);

    ProduceResponder afterRestart = connectTo(start("leader"));
    assertThat(cluster.await(send(afterRestart, "a6"))).isEqualTo(Errors.NONE);
    assertThat(stored()).hasSize(7).isSorted();

    cluster.await(cluster.admin().deleteTopic(TOPIC));
    cluster.createTopic(TOPIC);
    assertThat(cluster.await(send(afterRestart, "a7"))).isEqualTo(Errors.NONE);
    assertThat(stored()).containsExactly("a7");
  }

  @Test
  void aBatchThatWantsNoResponseIsStoredAfterAChangeOfLeader() {
    cluster.createTopic(TOPIC);
    connectUntilTaken(start("old"), "a1");

    cluster.await(send(connectTo(start("next")), "a2", 0));

    assertThat(stored()).containsExactly("a1", "a2");
  }

  /** A change of leader costs one refusal. */
  private ProduceResponder connectUntilTaken(Listener listener, String value) {
    ProduceResponder connection = connectTo(listener);
    if (cluster.await(send(connection, value)) != Errors.NONE) {
      connection = connectTo(listener);
      assertThat(cluster.await(send(connection, value))).isEqualTo(Errors.NONE);
    }
    return connection;
  }

  private Listener start(String host) {
    var address = new Address(host, 9092);
    return new Listener(cluster.newClient(), address, new PlainStreams(address, ++boots));
  }

  private ProduceResponder connectTo(Listener listener) {
    var settings =
        new KafkaListenerSettings(listener.address(), listener.address(), List.of(), Map.of());
    var client = listener.client().keel();
    return new ProduceResponder(
        new ConnectionContext(client, Runnable::run, () -> cluster.world().now().toNanos()),
        ClusterMap.DEFAULT_MAX_RECORD_BYTES,
        new MetadataResponder(
            new ListenerDirectory(settings, Optional::empty, () -> false), client.admin()),
        new MemoryBudget(1 << 20),
        listener.streams());
  }

  private List<String> stored() {
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }

  private static CompletableFuture<Errors> send(ProduceResponder connection, String value) {
    return send(connection, value, 1);
  }

  private static CompletableFuture<Errors> send(
      ProduceResponder connection, String value, int acks) {
    var record = new SimpleRecord(0, "a".getBytes(UTF_8), value.getBytes(UTF_8));
    var batch =
        new PartitionProduceData().setRecords(MemoryRecords.withRecords(Compression.NONE, record));
    var request = new ProduceRequestData().setAcks((short) acks);
    request.topicData().add(new TopicProduceData().setName(TOPIC).setPartitionData(List.of(batch)));
    return connection
        .produce(
            request,
            "feed",
            Authenticator.disabled().authenticate(null, "test"),
            new KafkaExchange(new MemoryBudget(1 << 20)))
        .thenApply(
            response -> response.responses().iterator().next().partitionResponses().getFirst())
        .thenApply(response -> Errors.forCode(response.errorCode()));
  }
}

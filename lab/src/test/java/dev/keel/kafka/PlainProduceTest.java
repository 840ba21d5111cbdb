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
import dev.keel.simulator.testing.ExpectedToFail;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A Kafka producer without idempotence, which never retries. */
class PlainProduceTest {
  private static final String TOPIC = "arrivals";
  private static final Address LISTENER = new Address("broker-0", 9092);

  private final SimCluster cluster = new SimCluster(1);

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "true, 0", "true, 1"})
  @ExpectedToFail(
      bug = 166,
      with = "the key's records",
      cases = {3, 4})
  void itsRecordsKeepTheirOrderThoughAListenerStalls(boolean leaderChanges, int acks) {
    cluster.createTopic(TOPIC);
    SimClient slow = cluster.newClient();
    ProduceResponder old = connectThrough(slow);
    ProduceResponder next = leaderChanges ? connectThrough(cluster.newClient()) : old;

    slow.machine().pause();
    var answers = List.of(send(old, "a1", acks), send(next, "a2", acks));
    cluster.runFor(Duration.ofSeconds(1));
    slow.machine().resume();
    answers.forEach(cluster::await);

    assertThat(stored()).as("the key's records").contains("a2").isSorted();
  }

  /** One still uses the stand-in of a leader that has returned. They may share a client id. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void producersAtTwoListenersDoNotHarmEachOther(int acksAtStandIn) {
    cluster.createTopic(TOPIC);
    ProduceResponder atStandIn = connectThrough(cluster.newClient());
    ProduceResponder atLeader = connectThrough(cluster.newClient());

    for (int i = 0; i < 5; i++) {
      var unheard = send(atStandIn, "x" + i, acksAtStandIn);
      assertThat(cluster.await(send(atLeader, "y" + i))).isEqualTo(Errors.NONE);
      cluster.await(unheard);
    }

    assertThat(stored()).hasSize(10).doesNotHaveDuplicates();
  }

  @Test
  void aNewProducersFirstRecordIsStoredThoughTheLastUsedAnotherListener() {
    cluster.createTopic(TOPIC);
    ProduceResponder earlier = connectThrough(cluster.newClient());
    cluster.await(send(earlier, "x"));
    earlier.close();

    assertThat(cluster.await(send(connectThrough(cluster.newClient()), "y")))
        .isEqualTo(Errors.NONE);
    assertThat(stored()).containsExactly("x", "y");
  }

  private ProduceResponder connectThrough(SimClient listener) {
    var settings = new KafkaListenerSettings(LISTENER, LISTENER, List.of(), Map.of());
    return new ProduceResponder(
        new ConnectionContext(
            listener.keel(), Runnable::run, () -> cluster.world().now().toNanos()),
        ClusterMap.DEFAULT_MAX_RECORD_BYTES,
        new MetadataResponder(
            new ListenerDirectory(settings, Optional::empty, () -> false), listener.keel().admin()),
        new MemoryBudget(1 << 20));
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
            IdempotentProducerScenario.PRODUCE_VERSION,
            Authenticator.disabled().authenticate(null, "test"),
            new KafkaExchange(new MemoryBudget(1 << 20)))
        .thenApply(
            response -> response.responses().iterator().next().partitionResponses().getFirst())
        .thenApply(response -> Errors.forCode(response.errorCode()));
  }
}

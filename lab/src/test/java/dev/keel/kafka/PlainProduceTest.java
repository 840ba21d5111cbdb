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
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Kafka producer without idempotence, which never retries. */
class PlainProduceTest {
  private static final String TOPIC = "arrivals";
  private static final Address LISTENER = new Address("broker-0", 9092);

  private final SimCluster cluster = new SimCluster(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @ExpectedToFail(bug = 166, with = "the key's records", cases = 2)
  void itsRecordsKeepTheirOrderThoughAListenerStalls(boolean leaderChanges) {
    cluster.createTopic(TOPIC);
    SimClient slow = cluster.newClient();
    ProduceResponder old = connectThrough(slow);
    ProduceResponder next = leaderChanges ? connectThrough(cluster.newClient()) : old;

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

  private static CompletableFuture<?> send(ProduceResponder connection, String value) {
    var record = new SimpleRecord(0, "a".getBytes(UTF_8), value.getBytes(UTF_8));
    var batch =
        new PartitionProduceData().setRecords(MemoryRecords.withRecords(Compression.NONE, record));
    var request = new ProduceRequestData();
    request.topicData().add(new TopicProduceData().setName(TOPIC).setPartitionData(List.of(batch)));
    return connection.produce(
        request,
        Authenticator.disabled().authenticate(null, "test"),
        new KafkaExchange(new MemoryBudget(1 << 20)));
  }
}

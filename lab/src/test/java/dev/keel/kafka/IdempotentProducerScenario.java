package dev.keel.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keel.client.Start;
import dev.keel.client.internal.InternalClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Address;
import dev.keel.storage.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Sends one idempotent Kafka producer's batches, on connections to a simulated cluster. */
abstract class IdempotentProducerScenario {
  static final String TOPIC = "arrivals";

  SimCluster cluster = new SimCluster(1, 5, StorageSettings.DEFAULT);
  final List<KafkaExchange> exchanges = new ArrayList<>();

  ProduceResponder connect() {
    return connect(SimListener.ADDRESS);
  }

  ProduceResponder connect(Address listener) {
    return connect(listener, cluster.client());
  }

  ProduceResponder connect(Address listener, InternalClient client) {
    return SimListener.alone(cluster, client, listener, Map.of()).connect();
  }

  Errors answer(ProduceResponder connection, int epoch, int sequence, String... keys) {
    return cluster.await(send(connection, epoch, sequence, keys));
  }

  CompletableFuture<Errors> send(
      ProduceResponder connection, int epoch, int sequence, String... keys) {
    return sendTimestamped(connection, epoch, sequence, 1000L * epoch + sequence, keys);
  }

  /** Each record's value is its key, and it is a millisecond younger than the last. */
  CompletableFuture<Errors> sendTimestamped(
      ProduceResponder connection, int epoch, int sequence, long firstMillis, String... keys) {
    SimpleRecord[] records =
        IntStream.range(0, keys.length)
            .mapToObj(
                i ->
                    new SimpleRecord(
                        firstMillis + i, keys[i].getBytes(UTF_8), keys[i].getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    var batch =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) epoch, sequence, records);
    exchanges.add(SimListener.newExchange());
    return SimListener.produce(connection, TOPIC, batch, -1, exchanges.getLast())
        .thenApply(response -> Errors.forCode(response.errorCode()));
  }

  List<String> stored() {
    return cluster.readValues(TOPIC, Start.EARLIEST);
  }
}

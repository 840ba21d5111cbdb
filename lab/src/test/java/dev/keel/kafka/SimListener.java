package dev.keel.kafka;

import dev.keel.client.internal.InternalClient;
import dev.keel.gateway.http.MemoryBudget;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.runtime.access.Authenticator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** A Kafka listener without sockets, on a simulated cluster. */
final class SimListener {
  static final Address ADDRESS = new Address("broker-0", 9092);
  static final Caller FEED =
      new Caller(Authenticator.disabled().authenticate(null, "test"), "feed");
  static final short PRODUCE_VERSION = 12;

  /** The code of each refusal that has been counted. */
  final List<String> counted = new ArrayList<>();

  final KafkaRefusalLog refusals = new KafkaRefusalLog("test", counted::add);
  final MetadataResponder metadata;
  private final ConnectionContext context;

  SimListener(SimCluster cluster, InternalClient client, ListenerDirectory directory) {
    metadata = new MetadataResponder(directory, client);
    context =
        new ConnectionContext(
            client, Runnable::run, () -> cluster.world().now().toNanos(), refusals);
  }

  /** One that knows of no roster. */
  static SimListener alone(SimCluster cluster) {
    return alone(cluster, cluster.client(), ADDRESS, Map.of());
  }

  static SimListener alone(
      SimCluster cluster, InternalClient client, Address address, Map<String, Integer> partitions) {
    var settings = new KafkaListenerSettings(address, address, List.of(ADDRESS), partitions);
    return new SimListener(
        cluster, client, new ListenerDirectory(settings, Optional::empty, () -> false));
  }

  static SimListener of(SimBroker broker, SimCluster cluster, InternalClient client) {
    return new SimListener(
        cluster,
        client,
        new ListenerDirectory(
            settingsOf(broker), () -> broker.node().view(), () -> broker.node().seemsCutOff()));
  }

  static KafkaListenerSettings settingsOf(SimBroker broker) {
    var address = new Address(broker.address().host(), 9092);
    return new KafkaListenerSettings(address, address, List.of(), Map.of());
  }

  static KafkaExchange newExchange() {
    return new KafkaExchange(new MemoryBudget(1 << 20));
  }

  static CompletableFuture<PartitionProduceResponse> produce(
      ProduceResponder connection,
      String topic,
      MemoryRecords records,
      int acks,
      KafkaExchange exchange) {
    var request = new ProduceRequestData().setAcks((short) acks);
    var batch = new PartitionProduceData().setRecords(records);
    request.topicData().add(new TopicProduceData().setName(topic).setPartitionData(List.of(batch)));
    return connection
        .produce(request, PRODUCE_VERSION, FEED, exchange)
        .thenApply(
            response -> response.responses().iterator().next().partitionResponses().getFirst());
  }

  ProduceResponder connect() {
    return connect(new MemoryBudget(1 << 20));
  }

  ProduceResponder connect(MemoryBudget streamsBudget) {
    return new ProduceResponder(
        context, ClusterMap.DEFAULT_MAX_RECORD_BYTES, metadata, streamsBudget);
  }
}

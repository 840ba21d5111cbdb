package dev.keel.kafka;

import dev.keel.client.Admin;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.access.Principal;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;

/**
 * Shows every partition as led by node 0, and gives this listener's own address for that node,
 * unless its broker is cut off. The seeds are listed as nodes that lead nothing.
 *
 * <p>A client has one connection to a node at a time. So it reaches another listener only after it
 * has given up the last connection, and then resends from its first unacknowledged batch. If the
 * leader's id changed instead, Kafka's Java producer would send later batches to the new leader
 * while earlier ones were in flight, and those would then pass for duplicates.
 */
final class MetadataResponder {
  private static final int LEADER = 0;
  private static final int MAX_KNOWN_TOPICS = 50_000;

  private final KafkaListenerSettings settings;
  private final Admin admin;
  private final BooleanSupplier inMinority;
  private final ListingPermits listings = new ListingPermits();

  /** Saves a ReadIndex round for each topic in each producer's periodic refresh. */
  private final Set<String> knownTopics = ConcurrentHashMap.newKeySet();

  MetadataResponder(KafkaListenerSettings settings, Admin admin, BooleanSupplier inMinority) {
    this.inMinority = inMinority;
    this.settings = settings;
    this.admin = admin;
  }

  CompletableFuture<MetadataResponseData> describe(
      MetadataRequest request, Principal caller, KafkaExchange exchange) {
    if (request.isAllTopics()) {
      return listings
          .acquire(exchange)
          .thenCompose(permit -> admin.listTopics())
          .thenApply(
              names ->
                  response(
                      names.stream()
                          .filter(name -> caller.may(Permission.topic(Right.DESCRIBE, name)))
                          .map(this::existing)
                          .toList()));
    }
    List<CompletableFuture<MetadataResponseTopic>> topics =
        request.topics().stream().distinct().map(topic -> lookUp(topic, caller)).toList();
    return CompletableFuture.allOf(topics.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> response(topics.stream().map(CompletableFuture::join).toList()));
  }

  int partitionsOf(String topic) {
    return settings.partitionsOf(topic);
  }

  /** A produce has found that the topic does not exist. */
  void forget(String topic) {
    knownTopics.remove(topic);
  }

  private CompletableFuture<MetadataResponseTopic> lookUp(String topic, Principal caller) {
    if (caller.refusalOf(Permission.topic(Right.DESCRIBE, topic)) != null) {
      return CompletableFuture.completedFuture(failed(topic, Errors.TOPIC_AUTHORIZATION_FAILED));
    }
    if (knownTopics.contains(topic)) {
      return CompletableFuture.completedFuture(existing(topic));
    }
    return admin
        .describeTopic(topic)
        .handle(
            (info, thrown) -> {
              if (thrown != null) {
                return failed(topic, KafkaErrors.of(thrown, Errors.LEADER_NOT_AVAILABLE));
              }
              if (knownTopics.size() >= MAX_KNOWN_TOPICS) {
                knownTopics.clear();
              }
              knownTopics.add(topic);
              return existing(topic);
            });
  }

  private static MetadataResponseTopic failed(String topic, Errors error) {
    return new MetadataResponseTopic().setName(topic).setErrorCode(error.code());
  }

  private MetadataResponseTopic existing(String topic) {
    return new MetadataResponseTopic()
        .setName(topic)
        .setPartitions(
            IntStream.range(0, partitionsOf(topic))
                .mapToObj(MetadataResponder::partition)
                .toList());
  }

  private static MetadataResponsePartition partition(int index) {
    return new MetadataResponsePartition()
        .setPartitionIndex(index)
        .setLeaderId(LEADER)
        .setReplicaNodes(List.of(LEADER))
        .setIsrNodes(List.of(LEADER));
  }

  private MetadataResponseData response(List<MetadataResponseTopic> topics) {
    MetadataResponseData response = new MetadataResponseData().setControllerId(LEADER);
    Address leader = leader();
    response.brokers().add(node(LEADER, leader));
    // librdkafka gives a known address any new id that comes with it. So no address is listed
    // twice, and every listener uses the same ids.
    for (Address seed : settings.seeds()) {
      if (!seed.equals(leader)) {
        response.brokers().add(node(LEADER + response.brokers().size(), seed));
      }
    }
    TopicAliases.fill(
        response.topics(), topics, MetadataResponseTopic::name, MetadataResponseTopic::setName);
    return response;
  }

  /** librdkafka dials node 0 again and again, and seldom asks another node meanwhile. */
  private Address leader() {
    List<Address> others =
        settings.seeds().stream().filter(seed -> !seed.equals(settings.advertised())).toList();
    return inMinority.getAsBoolean() && !others.isEmpty()
        ? others.get(ThreadLocalRandom.current().nextInt(others.size()))
        : settings.advertised();
  }

  private static MetadataResponseBroker node(int id, Address address) {
    return new MetadataResponseBroker()
        .setNodeId(id)
        .setHost(address.host())
        .setPort(address.port());
  }
}

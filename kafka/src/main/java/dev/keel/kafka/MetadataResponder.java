package dev.keel.kafka;

import dev.keel.client.Admin;
import dev.keel.kafka.ListenerDirectory.Listing;
import dev.keel.kafka.ListenerDirectory.Node;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.runtime.access.Principal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;

/**
 * Names a leader for each of a producer's topics, and lists those and the seeds. Any listener takes
 * any batch, so a leader is only advice: the topic's vnode keeps a producer's batches in order.
 */
final class MetadataResponder {
  private static final int MAX_KNOWN_TOPICS = 50_000;

  /**
   * KafkaJS asks in this version, and Kafka's Java producer did in 2.0 alone. KafkaJS counts its
   * numbers rightly only while it has one request in flight, which it ensures for each node id. So
   * it is shown one leader, whose id never changes.
   */
  private static final short KAFKAJS_VERSION = 6;

  private final ListenerDirectory listeners;
  private final Admin admin;
  private final ListingPermits listings = new ListingPermits();

  /** Saves a ReadIndex round for each topic in each producer's periodic refresh. */
  private final Set<String> knownTopics = ConcurrentHashMap.newKeySet();

  MetadataResponder(ListenerDirectory listeners, Admin admin) {
    this.listeners = listeners;
    this.admin = admin;
  }

  /** {@code producesHere} says whether the request's connection has carried records. */
  CompletableFuture<MetadataResponseData> describe(
      MetadataRequest request,
      String clientId,
      boolean producesHere,
      Principal caller,
      KafkaExchange exchange) {
    if (request.isAllTopics()) {
      return listings
          .acquire(exchange)
          .thenCompose(permit -> admin.listTopics())
          .thenApply(
              names ->
                  response(
                      listingFor(request, clientId, producesHere),
                      names.stream()
                          .filter(name -> caller.may(Permission.topic(Right.DESCRIBE, name)))
                          .map(MetadataResponder::existing)
                          .toList()));
    }
    List<CompletableFuture<MetadataResponseTopic>> topics =
        request.topics().stream().distinct().map(topic -> lookUp(topic, caller)).toList();
    return CompletableFuture.allOf(topics.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done ->
                response(
                    listingFor(request, clientId, producesHere),
                    topics.stream().map(CompletableFuture::join).toList()));
  }

  int listenerId() {
    return listeners.self().id();
  }

  int partitionsOf(String topic) {
    return listeners.partitionsOf(topic);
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

  private static MetadataResponseTopic existing(String topic) {
    return new MetadataResponseTopic().setName(topic);
  }

  private Listing listingFor(MetadataRequest request, String clientId, boolean producesHere) {
    return request.version() == KAFKAJS_VERSION
        ? listeners.listingWithOneLeaderFor(clientId, producesHere)
        : listeners.listingFor(clientId);
  }

  private MetadataResponseData response(Listing listing, List<MetadataResponseTopic> topics) {
    Node controller = listing.leaderOfTopic().apply("");
    Set<Node> listed = new LinkedHashSet<>(List.of(controller));
    for (MetadataResponseTopic topic : topics) {
      if (topic.errorCode() == Errors.NONE.code()) {
        Node leader = listing.leaderOfTopic().apply(topic.name());
        listed.add(leader);
        topic.setPartitions(
            IntStream.range(0, partitionsOf(topic.name()))
                .mapToObj(index -> partition(index, leader))
                .toList());
      }
    }
    listed.addAll(listing.seeds());
    MetadataResponseData response = new MetadataResponseData().setControllerId(controller.id());
    listed.forEach(node -> response.brokers().add(broker(node)));
    TopicAliases.fill(
        response.topics(), topics, MetadataResponseTopic::name, MetadataResponseTopic::setName);
    return response;
  }

  private static MetadataResponsePartition partition(int index, Node leader) {
    List<Integer> replicas = List.of(leader.id());
    return new MetadataResponsePartition()
        .setPartitionIndex(index)
        .setLeaderId(leader.id())
        .setReplicaNodes(replicas)
        .setIsrNodes(replicas);
  }

  private static MetadataResponseBroker broker(Node node) {
    return new MetadataResponseBroker()
        .setNodeId(node.id())
        .setHost(node.address().host())
        .setPort(node.address().port());
  }
}

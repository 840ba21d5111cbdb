package dev.keel.kafka;

import static java.util.Objects.requireNonNullElse;

import dev.keel.client.internal.InternalClient;
import dev.keel.kafka.LeaderFinder.Found;
import dev.keel.kafka.ListenerDirectory.Listing;
import dev.keel.kafka.ListenerDirectory.Node;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.requests.MetadataRequest;

/** Names a leader for each of a producer's topics, and lists those and the seeds. */
final class MetadataResponder {
  /**
   * KafkaJS asks in this version, and Kafka's Java producer did in 2.0 alone. KafkaJS counts its
   * numbers rightly only while it has one request in flight, which it ensures for each node id. So
   * it is shown one leader, whose id never changes.
   */
  private static final short KAFKAJS_VERSION = 6;

  private final ListenerDirectory listeners;
  private final LeaderFinder leaders;
  private final ListingPermits listings = new ListingPermits();

  MetadataResponder(ListenerDirectory listeners, InternalClient client) {
    this.listeners = listeners;
    this.leaders = new LeaderFinder(listeners, client);
  }

  /** {@code producesHere} says whether the request's connection has carried records. */
  CompletableFuture<MetadataResponseData> describe(
      MetadataRequest request, Caller caller, boolean producesHere, KafkaExchange exchange) {
    Listing listing =
        request.version() == KAFKAJS_VERSION
            ? listeners.listingWithOneLeaderFor(caller.clientId(), producesHere)
            : listeners.listingFor(caller.clientId());
    if (!request.isAllTopics()) {
      return leaders
          .find(request.topics(), listing, caller)
          .thenApply(found -> response(listing, found, List.of()));
    }
    return listings
        .acquire(exchange)
        .thenCompose(permit -> leaders.findAll(listing, caller))
        .thenApply(
            found -> response(listing, found, listing.oneLeader() ? List.of() : listeners.up()));
  }

  /** Unlike a producer's metadata, this has every listener that is up. */
  DescribeClusterResponseData describeCluster(Caller caller) {
    var response =
        new DescribeClusterResponseData()
            .setClusterId(requireNonNullElse(listeners.clusterId(), ""))
            .setControllerId(controllerOf(listeners.listingFor(caller.clientId())).id());
    for (Node node : listeners.up()) {
      response
          .brokers()
          .add(
              new DescribeClusterBroker()
                  .setBrokerId(node.id())
                  .setHost(node.address().host())
                  .setPort(node.address().port()));
    }
    return response;
  }

  int listenerId() {
    return listeners.self().id();
  }

  int partitionsOf(String topic) {
    return listeners.partitionsOf(topic);
  }

  private static Node controllerOf(Listing listing) {
    return listing.preferredOf().apply("");
  }

  private MetadataResponseData response(Listing listing, List<Found> found, List<Node> others) {
    Node controller = controllerOf(listing);
    Set<Node> listed = new LinkedHashSet<>(List.of(controller));
    List<MetadataResponseTopic> topics = new ArrayList<>();
    for (Found each : found) {
      var topic = new MetadataResponseTopic().setName(each.topic());
      switch (each) {
        case Found.Failed failed -> topic.setErrorCode(failed.error().code());
        case Found.Led(String name, Node leader) -> {
          listed.add(leader);
          topic.setPartitions(
              IntStream.range(0, partitionsOf(name))
                  .mapToObj(index -> partition(index, leader))
                  .toList());
        }
      }
      topics.add(topic);
    }
    listed.addAll(listing.seeds());
    listed.addAll(others);
    var response =
        new MetadataResponseData()
            .setClusterId(listeners.clusterId())
            .setControllerId(controller.id());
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

package dev.keel.kafka;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.KafkaEndpoint;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's Kafka listeners, by the roster and gossip. Every listener that has the same view
 * prefers the same leader for a producer.
 */
final class ListenerDirectory {
  /** A listener as Kafka's clients know it. */
  record Node(int id, Address address) {
    static Node at(Address address) {
      return new Node(KafkaEndpoint.nodeIdOf(address), address);
    }
  }

  /** The listeners that may lead now. There is at least one. */
  private record Candidates(List<Node> nodes) {
    /** Rendezvous hashing, so the loss of a listener moves only its own producers. */
    Node leaderOf(String clientId, String topic) {
      return Collections.max(nodes, byAffinityTo(clientId + "/" + topic));
    }
  }

  /**
   * What one producer is told. It asks the {@code seeds} when a leader fails.
   *
   * @param preferredOf gives a topic's leader, unless a fit one has been elected
   * @param oneLeader whether the preferred leader replaces even a fit one
   */
  record Listing(Function<String, Node> preferredOf, List<Node> seeds, boolean oneLeader) {}

  private record Partitions(List<Broker> roster, Map<String, Integer> byTopic) {}

  /** librdkafka starts a thread for each node, so a producer is told of few. */
  private static final int DEFAULT_SEEDS = 3;

  /** Above the ids that are derived from addresses. */
  private static final int FIXED_LEADER_ID = 1 << 30;

  private final KafkaListenerSettings settings;
  private final Supplier<Optional<ClusterView>> view;
  private final BooleanSupplier cutOff;
  private volatile Partitions partitions;

  ListenerDirectory(
      KafkaListenerSettings settings,
      Supplier<Optional<ClusterView>> view,
      BooleanSupplier cutOff) {
    this.settings = settings;
    this.view = view;
    this.cutOff = cutOff;
    this.partitions = new Partitions(List.of(), settings.partitions());
  }

  Node self() {
    return Node.at(settings.advertised());
  }

  @Nullable String clusterId() {
    return view.get().map(seen -> seen.map().id().toString()).orElse(null);
  }

  List<Node> up() {
    return nodes(BrokerLiveness::up).toList();
  }

  List<Node> fit() {
    return view.get().stream().flatMap(ClusterView::fitKafkaListeners).map(Node::at).toList();
  }

  /** All on the roster. */
  Map<Integer, Node> byId() {
    return nodesOf(view.get().stream().flatMap(seen -> seen.map().roster().stream()))
        .collect(toMap(Node::id, node -> node, (first, same) -> first));
  }

  boolean isCutOff() {
    return cutOff.getAsBoolean();
  }

  Listing listingFor(String clientId) {
    Candidates candidates = candidates();
    return new Listing(topic -> candidates.leaderOf(clientId, topic), seedsFor(clientId), false);
  }

  private Candidates candidates() {
    // A broker that is cut off takes all the others for down.
    List<Node> fit =
        cutOff.getAsBoolean()
            ? nodes(seen -> true)
                .filter(node -> !node.address().equals(settings.advertised()))
                .toList()
            : fit();
    return new Candidates(fit.isEmpty() ? List.of(self()) : fit);
  }

  private List<Node> seedsFor(String clientId) {
    return settings.seeds().isEmpty()
        ? nodes(BrokerLiveness::up).sorted(byAffinityTo(clientId)).limit(DEFAULT_SEEDS).toList()
        : settings.seeds().stream().map(Node::at).toList();
  }

  /**
   * One leader for all of a client's topics, whose id stays when its address changes.
   *
   * <p>If KafkaJS is sending to an address and finds it listed under another id, it relabels the
   * connection, and never releases the leader's lock. So the seeds come from the minority of the
   * listeners that the client would choose last, and those never lead it.
   *
   * @param producesHere whether it was led by this listener, which a new roster may make a seed
   * @throws java.util.NoSuchElementException until this broker knows the roster
   */
  Listing listingWithOneLeaderFor(String clientId, boolean producesHere) {
    Comparator<Node> affinity = byAffinityTo(clientId + "/");
    List<Node> all =
        nodesOf(view.get().orElseThrow().map().roster().stream()).sorted(affinity).toList();
    List<Node> neverLeading = all.subList(0, (all.size() - 1) / 2);
    List<Node> fit = candidates().nodes();
    // A move would fail the send in flight, and the refresh after that could list it as a seed.
    boolean stays = producesHere && neverLeading.contains(self()) && fit.contains(self());
    Node chosen =
        stays
            ? self()
            : fit.stream()
                .max(affinity)
                .filter(node -> !neverLeading.contains(node))
                .orElseGet(all::getLast);
    Set<Node> up = nodes(BrokerLiveness::up).collect(toSet());
    List<Node> seeds =
        neverLeading.stream()
            .filter(node -> !(producesHere && node.equals(self())))
            .sorted(Comparator.comparing(node -> !up.contains(node)))
            .limit(DEFAULT_SEEDS)
            .toList();
    return new Listing(topic -> new Node(FIXED_LEADER_ID, chosen.address()), seeds, true);
  }

  /** A key's records could overtake each other if the number depended on who is asked. */
  @SuppressWarnings("ReferenceEquality") // Every batch asks, and rosters are long.
  int partitionsOf(String topic) {
    Partitions known = partitions;
    List<Broker> roster = view.get().map(seen -> seen.map().roster()).orElse(known.roster());
    if (roster != known.roster()) {
      known = new Partitions(roster, agreedPartitions(roster));
      partitions = known;
    }
    return known.byTopic().getOrDefault(topic, 1);
  }

  /** The median, which a few brokers with other flags do not change. */
  private Map<String, Integer> agreedPartitions(List<Broker> roster) {
    List<KafkaEndpoint> all = roster.stream().map(Broker::kafka).filter(Objects::nonNull).toList();
    Map<String, Integer> agreed = new HashMap<>();
    for (KafkaEndpoint endpoint : all) {
      for (String topic : endpoint.partitions().keySet()) {
        agreed.computeIfAbsent(topic, unused -> medianOf(all, topic));
      }
    }
    return all.isEmpty() ? settings.partitions() : agreed;
  }

  private static int medianOf(List<KafkaEndpoint> all, String topic) {
    return all.stream()
        .mapToInt(each -> each.partitionsOf(topic))
        .sorted()
        .toArray()[(all.size() - 1) / 2];
  }

  private Stream<Node> nodes(Predicate<BrokerLiveness> chosen) {
    return view.get().stream().flatMap(seen -> seen.kafkaListeners(chosen)).map(Node::at);
  }

  private static Stream<Node> nodesOf(Stream<Broker> brokers) {
    return brokers
        .map(Broker::kafka)
        .filter(Objects::nonNull)
        .map(endpoint -> Node.at(endpoint.address()));
  }

  private static Comparator<Node> byAffinityTo(String subject) {
    long seed = hash(subject);
    return Comparator.comparingLong(node -> Hashing.xxh3_64().hashLongLongToLong(seed, node.id()));
  }

  private static long hash(String text) {
    return Hashing.xxh3_64().hashCharsToLong(text);
  }
}

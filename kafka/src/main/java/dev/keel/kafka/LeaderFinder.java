package dev.keel.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.admin.LeaderEpochs;
import dev.keel.common.KeelException;
import dev.keel.kafka.ListenerDirectory.Listing;
import dev.keel.kafka.ListenerDirectory.Node;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.cluster.KafkaEndpoint;
import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.ElectListener.Condition;
import dev.keel.runtime.access.Principal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/**
 * Finds out whether topics exist, and which listeners lead them for one client.
 *
 * <p>A topic and client id get a {@link LeaderEpoch} with their first batch without idempotence.
 * That leader stays until it fails, since every change has batches refused. Without an epoch the
 * leader is only advice: any listener takes an idempotent batch, whose numbers keep the order.
 */
final class LeaderFinder {
  sealed interface Found {
    String topic();

    record Led(String topic, Node leader) implements Found {}

    record Failed(String topic, Errors error) implements Found {}
  }

  private static final int MAX_KNOWN_TOPICS = 50_000;

  /** Responses go in order, so one vnode that is down must not hold up a producer for long. */
  private static final Duration KNOWN_TOPIC_TIMEOUT = Duration.ofSeconds(1);

  private final ListenerDirectory listeners;
  private final InternalClient client;

  /** The topics that are taken to exist while their vnode cannot be asked. */
  private final Set<String> knownTopics = ConcurrentHashMap.newKeySet();

  LeaderFinder(ListenerDirectory listeners, InternalClient client) {
    this.listeners = listeners;
    this.client = client;
  }

  CompletableFuture<List<Found>> find(List<String> topics, Listing listing, Caller caller) {
    return allOf(topics.stream().distinct().map(new Search(listing, caller)::lookUp));
  }

  /** Some producers only ever ask for all topics, so this must name the true leaders too. */
  CompletableFuture<List<Found>> findAll(Listing listing, Caller caller) {
    var search = new Search(listing, caller);
    return client
        .admin()
        .listTopics()
        .thenCombine(search.epochs.ofAllTopics(), search::lookUpListed)
        .thenCompose(LeaderFinder::allOf);
  }

  private static CompletableFuture<List<Found>> allOf(Stream<CompletableFuture<Found>> lookUps) {
    List<CompletableFuture<Found>> all = lookUps.toList();
    return CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> all.stream().map(CompletableFuture::join).toList());
  }

  /** The look-ups of one request. */
  private final class Search {
    private final Listing listing;
    private final Principal principal;
    private final LeaderEpochs epochs;
    private final Map<Integer, Node> nodes = listeners.byId();

    Search(Listing listing, Caller caller) {
      this.listing = listing;
      this.principal = caller.principal();
      this.epochs = client.leaderEpochs(caller.clientId(), principal.owner());
    }

    /** Only a leader that may have to be replaced costs a request of its own. */
    Stream<CompletableFuture<Found>> lookUpListed(
        List<String> topics, Map<String, LeaderEpoch> elected) {
      Set<Integer> fit = Set.copyOf(listeners.fit().stream().map(Node::id).toList());
      return topics.stream()
          .filter(topic -> principal.may(Permission.topic(Right.DESCRIBE, topic)))
          .map(
              topic -> {
                remember(topic);
                Optional<LeaderEpoch> epoch = Optional.ofNullable(elected.get(topic));
                boolean stays =
                    epoch
                        .map(LeaderEpoch::listener)
                        .map(
                            leader ->
                                listing.oneLeader()
                                    ? leader == candidateFor(topic)
                                    : fit.contains(leader))
                        .orElse(true);
                return stays ? completedFuture(ledIn(epoch, topic)) : lookUp(topic);
              });
    }

    CompletableFuture<Found> lookUp(String topic) {
      if (principal.refusalOf(Permission.topic(Right.DESCRIBE, topic)) != null) {
        return completedFuture(new Found.Failed(topic, Errors.TOPIC_AUTHORIZATION_FAILED));
      } else if (listeners.isCutOff()) {
        return completedFuture(guess(topic));
      }
      try {
        return epochs
            .elect(
                new TopicName(topic),
                candidateFor(topic),
                listing.oneLeader() ? Condition.OTHER_LEADER : Condition.FAILED_LEADER,
                knownTopics.contains(topic)
                    ? KNOWN_TOPIC_TIMEOUT
                    : ProduceResponder.OPTIONS.timeout())
            .thenApply(
                epoch -> {
                  remember(topic);
                  return ledIn(epoch, topic);
                })
            .exceptionally(thrown -> notFound(topic, thrown));
      } catch (KeelException badName) {
        return completedFuture(notFound(topic, badName));
      }
    }

    private int candidateFor(String topic) {
      return KafkaEndpoint.nodeIdOf(listing.preferredOf().apply(topic).address());
    }

    private Found ledIn(Optional<LeaderEpoch> epoch, String topic) {
      return new Found.Led(
          topic,
          epoch
              .filter(present -> !listing.oneLeader())
              .map(present -> nodes.get(present.listener()))
              .orElseGet(() -> listing.preferredOf().apply(topic)));
    }

    private Found notFound(String topic, Throwable thrown) {
      Errors error = KafkaErrors.of(thrown, Errors.LEADER_NOT_AVAILABLE);
      if (error == Errors.LEADER_NOT_AVAILABLE) {
        return guess(topic);
      }
      knownTopics.remove(topic);
      return new Found.Failed(topic, error);
    }

    /** A listener that is wrongly named refuses what could be stored out of order. */
    private Found guess(String topic) {
      return knownTopics.contains(topic)
          ? ledIn(Optional.empty(), topic)
          : new Found.Failed(topic, Errors.LEADER_NOT_AVAILABLE);
    }

    private void remember(String topic) {
      if (knownTopics.size() >= MAX_KNOWN_TOPICS) {
        knownTopics.clear();
      }
      knownTopics.add(topic);
    }
  }
}

package dev.keel.broker.topic.leader;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerLiveness;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.KafkaEndpoint;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.segment.SequenceRules;
import dev.keel.protocol.wire.TopicRequest.ClaimName;
import dev.keel.protocol.wire.TopicRequest.ElectListener;
import dev.keel.protocol.wire.TopicRequest.ElectListener.Elected;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Begins each {@link LeaderEpoch}, as Kafka's controller does. Only the vnode's leader judges
 * whether a listener has failed, so listeners whose views differ do not depose each other.
 */
final class ListenerElections {
  /**
   * Kafka's session timeout. A deposed leader must drop what lies in its sockets, so a short pause
   * would otherwise lose records that were sent with {@code acks=0}.
   */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(9).toNanos();

  private final TopicContext context;
  private final Map<DiskId, Long> silentSinceNanos = new HashMap<>();

  ListenerElections(TopicContext context) {
    this.context = context;
  }

  void noteSilentBrokers() {
    ClusterView view = context.view().get();
    silentSinceNanos.keySet().removeIf(disk -> !isSilent(view.liveness().get(disk)));
    view.liveness().values().stream()
        .filter(ListenerElections::isSilent)
        .forEach(seen -> silentSinceNanos.putIfAbsent(seen.disk(), context.loop().nanoTime()));
  }

  void elect(Topic topic, ElectListener request, Callback<Elected> done) {
    LeaderEpoch current = topic.producers().leaderEpochOf(request.name());
    if (wins(request, current)) {
      long number =
          LeaderEpoch.numberAfter(current == null ? 0 : current.number(), request.candidate());
      claim(topic, request, number, done);
    } else if (current != null && request.condition() == ElectListener.Condition.NO_LEADER) {
      // A batch keeps the name from expiring.
      claim(topic, request, current.number(), done);
    } else {
      done.ok(new Elected(current));
    }
  }

  private boolean wins(ElectListener request, @Nullable LeaderEpoch current) {
    if (current == null) {
      return request.condition() == ElectListener.Condition.NO_LEADER;
    }
    int leader = current.listener();
    return switch (request.condition()) {
      case NO_LEADER -> false;
      case FAILED_LEADER ->
          !mayLead(leader) && !mayBePaused(leader) && mayLead(request.candidate());
      case UNFIT_LEADER -> !mayLead(leader) && mayLead(request.candidate());
      case OTHER_LEADER -> leader != request.candidate();
    };
  }

  private static boolean isSilent(@Nullable BrokerLiveness seen) {
    return seen != null && (seen.suspected() || !seen.up()) && !seen.condition().stopping();
  }

  /** The sockets of a process that has died are closed. */
  private boolean mayBePaused(int listener) {
    ClusterView view = context.view().get();
    long now = context.loop().nanoTime();
    return view.map().roster().stream()
        .filter(
            broker ->
                broker.kafka() != null
                    && KafkaEndpoint.nodeIdOf(broker.kafka().address()) == listener)
        .map(Broker::disk)
        .filter(disk -> isSilent(view.liveness().get(disk)))
        .filter(disk -> !context.replicas().isClosedByPeer(disk))
        .anyMatch(disk -> now - silentSinceNanos.getOrDefault(disk, now) < PATIENCE_NANOS);
  }

  private boolean mayLead(int listener) {
    return context
        .view()
        .get()
        .fitKafkaListeners()
        .anyMatch(address -> KafkaEndpoint.nodeIdOf(address) == listener);
  }

  /** A batch's claim may skip no number, so it loses to any that is applied before it. */
  private void claim(Topic topic, ElectListener request, long number, Callback<Elected> done) {
    boolean maySkip = request.condition() != ElectListener.Condition.NO_LEADER;
    var rules = new SequenceRules(maySkip, topic.id(), false);
    var claim = new ClaimName(request.topic(), request.name(), number, rules, request.owner());
    if (topic.producers().answerWithoutChange(claim, false) != null) {
      done.ok(new Elected(topic.producers().leaderEpochOf(request.name())));
      return;
    }
    context
        .leadership()
        .propose(
            new TopicCommand.Claim(topic.id(), claim, context.loop().random().nextLong(), false),
            applied -> {
              var winner = new Elected(topic.producers().leaderEpochOf(request.name()));
              if (winner.epoch() != null) {
                done.ok(winner);
              } else {
                done.complete(applied.map(unused -> winner));
              }
            });
  }
}

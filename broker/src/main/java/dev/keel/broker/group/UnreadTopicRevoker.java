package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupChange;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.broker.group.state.SubscribedTopic;
import dev.keel.common.Done;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.topic.TopicName;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Revokes a group's permits for the last time in each topic that no member reads, and marks the
 * topic dormant. Later tokens then do not wait for that topic, whatever becomes of it.
 */
final class UnreadTopicRevoker {
  static final Duration PERIOD = Duration.ofSeconds(5);

  private record GroupTopic(GroupName group, TopicName topic) {}

  private final GroupStateMachine groups;
  private final RevocationBatcher revocations;
  private final RebalanceBatcher rebalances;
  private final Set<GroupTopic> inFlight = new HashSet<>();

  UnreadTopicRevoker(
      GroupStateMachine groups, RevocationBatcher revocations, RebalanceBatcher rebalances) {
    this.groups = groups;
    this.revocations = revocations;
    this.rebalances = rebalances;
  }

  void runRound() {
    for (Group group : groups.all()) {
      Set<TopicName> read =
          group.members().stream()
              .flatMap(member -> member.ownedKeys().stream())
              .map(OwnedKeys::topic)
              .collect(Collectors.toSet());
      group.topicsWithPermits().stream()
          .filter(topic -> !read.contains(topic.topic()))
          .forEach(topic -> revoke(group, topic));
    }
  }

  private void revoke(Group group, SubscribedTopic topic) {
    GroupTopic key = new GroupTopic(group.name(), topic.topic());
    if (inFlight.add(key)) {
      var change = new GroupChange.MarkDormant(topic.topic(), group.generation());
      Callback<Done> done = result -> inFlight.remove(key);
      revocations.revoke(
          group.name(),
          topic,
          done.delegateFailure(revoked -> rebalances.add(group.name(), change, done)));
    }
  }
}

package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupChange;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.common.Done;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicName;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Revokes a group's permits for the last time in each topic that no member reads, and marks the
 * topic dormant. Later tokens then do not wait for that topic, whatever becomes of it.
 */
final class UnreadTopicRevoker {
  static final Duration PERIOD = Duration.ofSeconds(5);

  /** A leave must not depend on its topics, which may be offline. */
  private static final Duration MAX_LEAVE_WAIT = Duration.ofMillis(100);

  private record GroupTopic(GroupName group, TopicName topic) {}

  private final Loop loop;
  private final GroupStateMachine groups;
  private final RevocationBatcher revocations;
  private final RebalanceBatcher rebalances;
  private final Set<GroupTopic> inFlight = new HashSet<>();

  UnreadTopicRevoker(
      Loop loop,
      GroupStateMachine groups,
      RevocationBatcher revocations,
      RebalanceBatcher rebalances) {
    this.loop = loop;
    this.groups = groups;
    this.revocations = revocations;
    this.rebalances = rebalances;
  }

  void runRound() {
    groups.all().forEach(group -> revokeUnread(group, () -> {}));
  }

  /** Sees to one group at once, and runs {@code then} when that is over, or after a short wait. */
  void afterLeave(GroupName name, Runnable then) {
    if (groups.find(name) instanceof Result.Ok<Group>(var group)) {
      Deque<Runnable> waiting = new ArrayDeque<>(List.of(then));
      Runnable once = () -> Optional.ofNullable(waiting.poll()).ifPresent(Runnable::run);
      loop.schedule(MAX_LEAVE_WAIT, once);
      revokeUnread(group, once);
    } else {
      then.run();
    }
  }

  private void revokeUnread(Group group, Runnable then) {
    Set<TopicName> unread = new LinkedHashSet<>();
    group.topicsWithPermits().forEach(topic -> unread.add(topic.topic()));
    for (Iterator<Member> members = group.members().iterator();
        members.hasNext() && !unread.isEmpty(); ) {
      members.next().ownedKeys().forEach(owned -> unread.remove(owned.topic()));
    }
    Gather.<TopicName, Done>each(
        List.copyOf(unread), (topic, done) -> revoke(group, topic, done), results -> then.run());
  }

  private void revoke(Group group, TopicName topic, Callback<Done> done) {
    GroupTopic key = new GroupTopic(group.name(), topic);
    if (!inFlight.add(key)) {
      done.ok(Done.DONE);
      return;
    }
    var change = new GroupChange.MarkDormant(topic, group.generation());
    Callback<Done> ended =
        result -> {
          inFlight.remove(key);
          done.complete(result);
        };
    revocations.revoke(
        group.name(),
        group.subscribedTopic(topic).orElseThrow(),
        ended.delegateFailure(revoked -> rebalances.add(group.name(), change, ended)));
  }
}

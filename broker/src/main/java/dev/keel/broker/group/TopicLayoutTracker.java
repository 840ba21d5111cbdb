package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupChange;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.broker.group.state.SubscribedTopic;
import dev.keel.broker.limits.RequestWaits;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest.Join;
import dev.keel.protocol.wire.TopicRequest.CheckAcknowledged;
import dev.keel.protocol.wire.TopicRequest.GetLayout;
import dev.keel.protocol.wire.TopicRequest.Resolve;
import dev.keel.runtime.rpc.VnodeRouter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps groups' topic layouts current, and resolves their starts, by asking the topics' vnodes. */
final class TopicLayoutTracker {

  private record LayoutQuery(GroupName group, TopicName topic) {}

  private final VnodeRouter router;
  private final GroupStateMachine groups;
  private final RebalanceBatcher rebalances;
  private final Set<LayoutQuery> inFlight = new HashSet<>();

  TopicLayoutTracker(VnodeRouter router, GroupStateMachine groups, RebalanceBatcher rebalances) {
    this.router = router;
    this.groups = groups;
    this.rebalances = rebalances;
  }

  /** Looks up what a joining member subscribes to. A start is resolved only for a new topic. */
  void lookUp(Join join, Callback<List<GroupChange.Admit.Subscription>> done) {
    Map<TopicName, Integer> subscribers =
        groups.find(join.group()) instanceof Result.Ok<Group>(var group)
            ? group.subscribersByTopic()
            : Map.of();
    Gather.all(
        join.topics(),
        (topic, found) -> lookUp(join, topic, subscribers.getOrDefault(topic, 0), found),
        Callback.of(done::ok, failure -> done.fail(failure.withOutcome(Outcome.REFUSED))));
  }

  /** Fetches the topic's current layout for the group, unless a request for it is in flight. */
  void refresh(Group group, TopicName topic, boolean lagging) {
    refresh(group, topic, group.subscribersOf(topic), lagging);
  }

  private void refresh(Group group, TopicName topic, int subscribers, boolean lagging) {
    LayoutQuery layoutQuery = new LayoutQuery(group.name(), topic);
    if (inFlight.add(layoutQuery)) {
      fetchLayout(group, topic, subscribers, lagging, result -> inFlight.remove(layoutQuery));
    }
  }

  /**
   * Refreshes every topic that a member reads, and runs {@code then} once that is done or has
   * failed.
   */
  void refreshAll(Group group, Member member, Runnable then) {
    Map<TopicName, Integer> subscribers = group.subscribersByTopic();
    Gather.<OwnedKeys, Done>each(
        member.ownedKeys(),
        (holding, done) ->
            fetchLayout(
                group, holding.topic(), subscribers.getOrDefault(holding.topic(), 0), false, done),
        results -> then.run());
  }

  /**
   * Reports group sizes to the topics, so that ranges that members are using are not merged. It
   * also shares out the ranges that were kept together for a floor which has since been passed.
   */
  void reportUse() {
    for (Group group : groups.all()) {
      Map<TopicName, Integer> counts =
          group.members().size() > 1 ? group.subscribersByTopic() : Map.of();
      for (SubscribedTopic subscribedTopic : group.subscribedTopics()) {
        int subscribers = counts.getOrDefault(subscribedTopic.topic(), 0);
        if (subscribedTopic.layout().ranges().size() > 1 && subscribers > 1) {
          refresh(group, subscribedTopic.topic(), subscribers, false);
          if (subscribedTopic.hasPassedASharedFloor()) {
            rebalances.reassignReleased(group.name(), Callback.ignore());
          }
        }
      }
    }
  }

  private void lookUp(
      Join join, TopicName topic, int subscribers, Callback<GroupChange.Admit.Subscription> done) {
    if (groups.find(join.group()) instanceof Result.Ok<Group>(var group)
        && group.subscribedTopic(topic).isPresent()) {
      router.call(
          new GetLayout(topic, subscribers + 1, false),
          RequestWaits.TOPIC_LAYOUT,
          done.delegateFailure(
              layout -> done.ok(new GroupChange.Admit.Subscription(layout, null))));
    } else if (join.again() && join.start() instanceof StartPosition.Latest) {
      done.refuse(
          ErrorCode.NO_SUCH_GROUP,
          "Group '%s' no longer has a cursor in '%s', and to begin at the latest record again would skip some: start a member from earliest or a time."
              .formatted(join.group(), topic));
    } else if (join.start() instanceof StartPosition.From(DecodedCursor cursor)) {
      // The cursor is decoded here, or every topic would be sent the positions of all the others.
      router.call(
          new GetLayout(topic, 1, false),
          RequestWaits.TOPIC_LAYOUT,
          done.delegateFailure(
              layout ->
                  done.<StepFunction>delegateFailure(
                          positions -> startAtIfAcknowledged(layout, positions, done))
                      .complete(cursor.in(topic, layout.id()))));
    } else {
      router.call(
          new Resolve(topic, join.start()),
          RequestWaits.TOPIC_LAYOUT,
          done.delegateFailure(
              resolvedStart ->
                  done.ok(
                      new GroupChange.Admit.Subscription(
                          resolvedStart.layout(), resolvedStart.positions()))));
    }
  }

  private void startAtIfAcknowledged(
      TopicLayout layout, StepFunction positions, Callback<GroupChange.Admit.Subscription> done) {
    router.call(
        new CheckAcknowledged(layout.topic(), layout.id(), positions),
        RequestWaits.TOPIC_LAYOUT,
        done.delegateFailure(
            checked -> done.ok(new GroupChange.Admit.Subscription(layout, positions))));
  }

  private void fetchLayout(
      Group group, TopicName topic, int subscribers, boolean lagging, Callback<Done> done) {
    long known = group.subscribedTopic(topic).orElseThrow().layout().version();
    router.call(
        new GetLayout(topic, subscribers, lagging),
        RequestWaits.TOPIC_LAYOUT,
        done.delegateFailure(
            layout -> {
              if (layout.version() > known) {
                var relayout = new GroupChange.Relayout(layout);
                done.<Done>delegateFailure(room -> rebalances.add(group.name(), relayout, done))
                    .complete(groups.canRelayout(group.name(), relayout));
              } else {
                done.ok(Done.DONE);
              }
            }));
  }
}

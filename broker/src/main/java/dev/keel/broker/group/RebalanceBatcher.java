package dev.keel.broker.group;

import dev.keel.broker.group.state.Group;
import dev.keel.broker.group.state.GroupChange;
import dev.keel.broker.group.state.GroupChange.Admit.Subscription;
import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.group.state.GroupStateMachine;
import dev.keel.common.Done;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Batches a group's joins, leaves, releases and new layouts, so that many share one generation.
 *
 * <p>A generation makes every member's token stale, and costs a revocation and a request from each.
 * So the first change waits for others in proportion to the group's size: a few milliseconds in a
 * small group, and half a second in a large one.
 */
final class RebalanceBatcher {
  private static final Duration DELAY_PER_MEMBER = Duration.ofMillis(2);
  private static final Duration MAX_DELAY = Duration.ofMillis(500);

  /** In topic names, ranges and steps of cursors. It keeps a command far below Raft's limit. */
  private static final int MAX_WEIGHT = 8_192;

  private record Carried(TopicName topic, long version, boolean withStart) {}

  private static final class Batch {
    final List<GroupChange> changes = new ArrayList<>();
    final List<Callback<Done>> waiting = new ArrayList<>();
    final Set<Carried> carried = new HashSet<>();
    int weight;

    void add(GroupChange change) {
      switch (change) {
        case GroupChange.Admit admit -> {
          weight += admit.topics().size();
          changes.add(admit.carrying(keepNew(admit.subscriptions())));
        }
        case GroupChange.Relayout(var layout) -> {
          weight += layout.ranges().size() + layout.sharedFloors().size();
          changes.add(change);
        }
        default -> {
          weight++;
          changes.add(change);
        }
      }
    }

    /** Drops repeated layouts: one may have a thousand ranges, and as many joins may carry it. */
    private List<Subscription> keepNew(List<Subscription> subscriptions) {
      List<Subscription> kept = new ArrayList<>();
      for (Subscription each : subscriptions) {
        TopicLayout layout = each.layout();
        if (carried.add(new Carried(layout.topic(), layout.version(), each.start() != null))) {
          kept.add(each);
          weight +=
              layout.ranges().size()
                  + layout.sharedFloors().size()
                  + (each.start() == null ? 0 : each.start().starts().length);
        }
      }
      return List.copyOf(kept);
    }
  }

  private final Loop loop;
  private final GroupStateMachine groups;
  private final GroupCommandProposer proposer;
  private final Map<GroupName, Batch> open = new LinkedHashMap<>();

  /** Groups with released keys that an earlier leader, or a failed proposal, did not reassign. */
  private final Set<GroupName> unfinished = new LinkedHashSet<>();

  RebalanceBatcher(Loop loop, GroupStateMachine groups, GroupCommandProposer proposer) {
    this.loop = loop;
    this.groups = groups;
    this.proposer = proposer;
    groups.all().stream()
        .filter(group -> !group.released().isEmpty())
        .forEach(group -> unfinished.add(group.name()));
  }

  /** Answers once the batch has been applied, even if the change was left out of the result. */
  void add(GroupName group, GroupChange change, Callback<Done> done) {
    Batch batch = batchOf(group);
    batch.add(change);
    batch.waiting.add(done);
    if (batch.weight >= MAX_WEIGHT) {
      propose(group);
    }
  }

  /** Schedules a rebalance to reassign the keys that members have released. */
  void reassignReleased(GroupName group, Callback<Done> done) {
    batchOf(group).waiting.add(done);
  }

  /** Ends the wait for more changes. */
  void propose(GroupName group) {
    Batch batch = open.remove(group);
    if (batch != null) {
      proposer.propose(
          new GroupCommand.Rebalance(group, List.copyOf(batch.changes)),
          result -> {
            if (result instanceof Result.Failed) {
              unfinished.add(group);
            }
            batch.waiting.forEach(done -> done.complete(result));
          });
    }
  }

  /** Schedules a rebalance for the groups whose released keys are still not reassigned. */
  void resume() {
    unfinished.forEach(this::batchOf);
    unfinished.clear();
  }

  void resign() {
    List<Batch> abandoned = List.copyOf(open.values());
    open.clear();
    abandoned.forEach(batch -> batch.waiting.forEach(done -> done.fail(Failure.notLeader(null))));
  }

  private Batch batchOf(GroupName group) {
    Batch batch = open.get(group);
    if (batch != null) {
      return batch;
    }
    Batch opened = new Batch();
    open.put(group, opened);
    loop.schedule(
        delayOf(group),
        () -> {
          if (opened.equals(open.get(group))) {
            propose(group);
          }
        });
    return opened;
  }

  private Duration delayOf(GroupName name) {
    int size =
        groups.find(name) instanceof Result.Ok<Group>(var group) ? group.members().size() : 0;
    Duration delay = DELAY_PER_MEMBER.multipliedBy(size);
    return delay.compareTo(MAX_DELAY) < 0 ? delay : MAX_DELAY;
  }
}

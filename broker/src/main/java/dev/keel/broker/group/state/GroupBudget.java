package dev.keel.broker.group.state;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that one vnode's groups take. It is checked when an entry is applied, from the
 * replicated state alone, so every replica decides alike and can hold whatever was accepted.
 *
 * <p>The more an owner's groups take, the more they must leave free, so no owner can take the last
 * of it from those who have less. An owner that is alone may use three quarters for new groups, new
 * topics and finely cut cursors, and seven eighths for more members and its topics' splits. Old
 * handovers are kept only within half. A member's replacement needs no room at all.
 */
public final class GroupBudget {
  private static final long MAX_BYTES = 16 << 20;
  private static final int REPLICAS = 3;

  // An owner must leave one byte free for so many of its own.
  private static final int OWN_PER_FREE_FOR_NEW = 3;
  private static final int OWN_PER_FREE = 7;

  /** The steps of a member's keys in a topic that its room includes. */
  private static final int MEMBER_STEPS = 2;

  // Estimates, which include what the coordinator keeps beside the replicated state.
  private static final int GROUP_BYTES = 320;
  private static final int MEMBER_BYTES = 256;
  private static final int TOPIC_BYTES = 192;
  private static final int RANGE_BYTES = 40;
  private static final int STEP_BYTES = 16;

  private static final Failure EXHAUSTED =
      Failure.refused(
          ErrorCode.OVERLOADED,
          "The groups of this group's vnode take too much memory: delete some, split the vnode, or add brokers.");

  private final Map<@Nullable String, Long> usedByOwner = new HashMap<>();
  private long limitBytes = MAX_BYTES;
  private long usedBytes;

  GroupBudget() {}

  /** The limit at which the groups of all a broker's vnodes take a quarter of its heap at most. */
  public static long limitFor(long heapBytes, int vnodes, int brokers) {
    return Math.min(MAX_BYTES, heapBytes / 4 / vnodesEach(vnodes, brokers));
  }

  /** How many vnodes a broker has replicas of. */
  public static int vnodesEach(int vnodes, int brokers) {
    return Math.ceilDiv(vnodes * REPLICAS, Math.max(REPLICAS, brokers));
  }

  long limitBytes() {
    return limitBytes;
  }

  /** A limit below what is in use takes nothing away, and only stops growth. */
  void limitTo(long bytes) {
    limitBytes = bytes;
  }

  /** Either side is null for a group that is made or deleted. */
  void replace(@Nullable Group before, @Nullable Group after) {
    long growth = bytesOf(after) - bytesOf(before);
    usedBytes += growth;
    String owner = requireNonNull(after != null ? after : before).account().owner();
    if (usedByOwner.merge(owner, growth, Long::sum) == 0) {
      usedByOwner.remove(owner);
    }
  }

  Result<Done> check(Group group, GroupChange change) {
    return affordable(group, List.of(change)).isEmpty()
        ? Result.failed(EXHAUSTED)
        : Result.ok(Done.DONE);
  }

  /** Leaves out the joins and layouts for which there is no room. A join can do without layouts. */
  List<GroupChange> affordable(Group group, List<GroupChange> changes) {
    List<GroupChange> kept = new ArrayList<>();
    Spending spending = new Spending(group);
    for (GroupChange change : changes) {
      if (spending.pays(change)) {
        kept.add(change);
      } else if (change instanceof GroupChange.Admit admit
          && !addsTopic(group, admit)
          && spending.pays(admit.carrying(List.of()))) {
        kept.add(admit.carrying(List.of()));
      }
    }
    return kept;
  }

  /** Only a finely cut cursor needs room: a group has paid for any other with its layout. */
  Result<CommitEffect> check(Group group, CommitEffect effect) {
    long growth = 0;
    for (CommitEffect.Advance advance : effect.advances()) {
      SubscribedTopic topic = advance.subscribedTopic();
      growth += Math.max(0, bytesOf(topic.layout(), advance.to().size()) - bytesOf(topic));
    }
    return growth == 0 || hasRoom(group.account().owner(), growth, OWN_PER_FREE_FOR_NEW)
        ? Result.ok(effect)
        : Result.failed(EXHAUSTED);
  }

  /**
   * A group as it is kept after a rebalance. Keys must be able to leave their members, so it is the
   * history of that which gives way.
   */
  Group settled(@Nullable Group before, Group rebalanced) {
    Group after = withReservation(rebalanced);
    long old = bytesOf(before);
    Group kept =
        usedBytes - old + bytesOf(after) <= limitBytes / 2 ? after : after.keepingHandovers(1);
    return hasRoom(after.account().owner(), bytesOf(kept) - old, OWN_PER_FREE)
        ? kept
        : kept.keepingHandovers(0);
  }

  /** What the changes of one rebalance take together. */
  private final class Spending {
    private final Group group;
    private long vacantBytes;
    private long spentBytes;
    private @Nullable String owner;

    Spending(Group group) {
      this.group = group;
      this.vacantBytes = group.account().reservedBytes() - roomOfMembers(group);
      this.owner = group.account().owner();
    }

    boolean pays(GroupChange change) {
      return switch (change) {
        case GroupChange.Admit admit -> pays(admit);
        case GroupChange.Relayout(var layout) -> pays(growthBy(group, layout, null), OWN_PER_FREE);
        case GroupChange.Remove remove -> true;
        case GroupChange.MarkDormant mark -> true;
      };
    }

    private boolean pays(GroupChange.Admit admit) {
      boolean isNew = addsTopic(group, admit);
      long room = roomOfMember(admit.topics().stream());
      long prepaid = isNew ? 0 : Math.min(room, vacantBytes);
      long growth =
          room
              - prepaid
              + admit.subscriptions().stream()
                  .mapToLong(each -> growthBy(group, each.layout(), each.start()))
                  .sum();
      if (group.isUnmade() && spentBytes == 0) {
        owner = admit.owner();
        growth += bytesOf(group.with(new GroupAccount(owner, 0)));
      }
      boolean paid = pays(growth, isNew ? OWN_PER_FREE_FOR_NEW : OWN_PER_FREE);
      vacantBytes -= paid ? prepaid : 0;
      return paid;
    }

    private boolean pays(long growth, int ownPerFree) {
      boolean paid = growth == 0 || hasRoom(owner, spentBytes + growth, ownPerFree);
      spentBytes += paid ? growth : 0;
      return paid;
    }
  }

  private boolean hasRoom(@Nullable String owner, long growth, int ownPerFree) {
    return usedByOwner.getOrDefault(owner, 0L) + growth
        <= ownPerFree * (limitBytes - usedBytes - growth);
  }

  private static boolean addsTopic(Group group, GroupChange.Admit admit) {
    return admit.topics().stream().anyMatch(topic -> group.subscribedTopic(topic).isEmpty());
  }

  /**
   * A group keeps the room of members that have gone, for as many as it still has, and always for
   * one. More would let a runaway client's members hold it for good.
   */
  private static Group withReservation(Group group) {
    long inUse = roomOfMembers(group);
    long forOne = roomOfMember(group.subscribedTopics().stream().map(SubscribedTopic::topic));
    long reserved = Math.max(forOne, Math.clamp(group.account().reservedBytes(), inUse, 2 * inUse));
    return group.with(new GroupAccount(group.account().owner(), reserved));
  }

  private static long roomOfMembers(Group group) {
    return group.members().stream()
        .mapToLong(member -> roomOfMember(member.ownedKeys().stream().map(OwnedKeys::topic)))
        .sum();
  }

  private static long roomOfMember(Stream<TopicName> topics) {
    return MEMBER_BYTES + topics.mapToLong(topic -> bytesOf(topic, MEMBER_STEPS)).sum();
  }

  private static long growthBy(Group group, TopicLayout layout, @Nullable StepFunction start) {
    SubscribedTopic known = group.subscribedTopic(layout.topic()).orElse(null);
    return known == null
        ? bytesOf(layout, start == null ? 0 : start.size())
        : Math.max(0, bytesOf(layout, known.cursor().starts().length) - bytesOf(known));
  }

  private static long bytesOf(@Nullable Group group) {
    if (group == null) {
      return 0;
    }
    String owner = group.account().owner();
    long bytes =
        GROUP_BYTES
            + group.account().reservedBytes()
            + group.name().value().length()
            + (owner == null ? 0 : owner.length());
    for (SubscribedTopic topic : group.subscribedTopics()) {
      bytes += bytesOf(topic);
    }
    for (Member member : group.members()) {
      for (OwnedKeys owned : member.ownedKeys()) {
        long steps = (long) owned.since().size() + owned.revoking().membership().size();
        bytes += Math.max(0, steps - MEMBER_STEPS) * STEP_BYTES;
      }
    }
    for (HandoverHistory.Handover handover : group.handovers().kept()) {
      bytes += (long) handover.committed().size() * TOPIC_BYTES;
      bytes += (long) handover.steps() * STEP_BYTES;
    }
    return bytes;
  }

  private static long bytesOf(SubscribedTopic topic) {
    return bytesOf(topic.layout(), topic.cursor().starts().length);
  }

  /** It includes spare steps, for a cursor that is ahead of the layout or behind it. */
  private static long bytesOf(TopicLayout layout, int cursorSteps) {
    long ranges = layout.ranges().size();
    return bytesOf(layout.topic(), Math.max(cursorSteps, 2 * ranges + 16))
        + (ranges + 2L * layout.sharedFloors().size()) * RANGE_BYTES;
  }

  private static long bytesOf(TopicName topic, long steps) {
    return TOPIC_BYTES + topic.value().length() + steps * STEP_BYTES;
  }
}

package dev.keel.broker.group.state;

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
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that one vnode's groups take. It is checked when an entry is applied, from the
 * replicated state alone, so every replica decides alike and can hold whatever was accepted.
 *
 * <p>Old handovers are kept only within half of it, and new groups, new topics and finely cut
 * cursors may use three quarters. The rest is for the groups that exist, to replace their members
 * and follow their topics' splits.
 */
public final class GroupBudget {
  private static final long MAX_BYTES = 16 << 20;
  private static final int REPLICAS = 3;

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

  private long limitBytes = MAX_BYTES;
  private long usedBytes;

  GroupBudget() {}

  /** The limit at which the groups of all a broker's vnodes take a quarter of its heap at most. */
  public static long limitFor(long heapBytes, int vnodes, int brokers) {
    int vnodesEach = Math.ceilDiv(vnodes * REPLICAS, Math.max(REPLICAS, brokers));
    return Math.min(MAX_BYTES, heapBytes / 4 / vnodesEach);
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
    usedBytes += bytesOf(after) - bytesOf(before);
  }

  Result<Done> check(Group group, GroupChange change) {
    return fits(group, change, 0) ? Result.ok(Done.DONE) : Result.failed(EXHAUSTED);
  }

  /** Leaves out the joins and layouts for which there is no room. */
  List<GroupChange> affordable(Group group, List<GroupChange> changes) {
    List<GroupChange> kept = new ArrayList<>();
    long spent = 0;
    for (GroupChange change : changes) {
      if (fits(group, change, spent)) {
        kept.add(change);
        spent += growthBy(group, change);
      }
    }
    return kept;
  }

  /** Only a finely cut cursor needs room: a group has paid for any other with its layout. */
  Result<CommitEffect> check(CommitEffect effect) {
    long growth = 0;
    for (CommitEffect.Advance advance : effect.advances()) {
      SubscribedTopic topic = advance.subscribedTopic();
      growth += Math.max(0, bytesOf(topic.layout(), advance.to().size()) - bytesOf(topic));
    }
    return growth == 0 || usedBytes + growth <= limitForNew()
        ? Result.ok(effect)
        : Result.failed(EXHAUSTED);
  }

  /** Keys must be able to leave their members, so it is the history of that which gives way. */
  Group trimmed(@Nullable Group before, Group after) {
    long others = usedBytes - bytesOf(before);
    Group kept = others + bytesOf(after) <= limitBytes / 2 ? after : after.keepingHandovers(1);
    return others + bytesOf(kept) <= limitBytes ? kept : kept.keepingHandovers(0);
  }

  private long limitForNew() {
    return limitBytes / 4 * 3;
  }

  private boolean fits(Group group, GroupChange change, long spent) {
    long growth = growthBy(group, change);
    boolean isNew =
        change instanceof GroupChange.Admit admit
            && admit.topics().stream().anyMatch(topic -> group.subscribedTopic(topic).isEmpty());
    return growth == 0 || usedBytes + spent + growth <= (isNew ? limitForNew() : limitBytes);
  }

  private static long growthBy(Group group, GroupChange change) {
    return switch (change) {
      case GroupChange.Admit admit ->
          (group.subscribedTopics().isEmpty() ? bytesOf(group) : 0)
              + MEMBER_BYTES
              + admit.topics().stream().mapToLong(topic -> bytesOf(topic, 2)).sum()
              + admit.subscriptions().stream()
                  .mapToLong(each -> growthBy(group, each.layout(), each.start()))
                  .sum();
      case GroupChange.Relayout(var layout) -> growthBy(group, layout, null);
      case GroupChange.Remove remove -> 0;
      case GroupChange.MarkDormant mark -> 0;
    };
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
    long bytes = (long) GROUP_BYTES + group.name().value().length();
    for (SubscribedTopic topic : group.subscribedTopics()) {
      bytes += bytesOf(topic);
    }
    for (Member member : group.members()) {
      bytes += MEMBER_BYTES;
      for (OwnedKeys owned : member.ownedKeys()) {
        bytes +=
            bytesOf(owned.topic(), owned.since().size() + owned.revoking().membership().size());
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

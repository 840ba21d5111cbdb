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
 * <p>New groups, new topics and finely cut cursors may use only half of it. The rest is for the
 * groups that exist, to replace their members and follow their topics' splits.
 */
final class GroupBudget {
  /** Three brokers with the usual 64 vnodes then give groups a quarter of their heaps at most. */
  static final long MAX_BYTES = 16 << 20;

  private static final long MAX_BYTES_FOR_NEW = MAX_BYTES / 2;

  // Estimates, which include what the coordinator keeps beside the replicated state.
  private static final int GROUP_BYTES = 320;
  private static final int MEMBER_BYTES = 256;
  private static final int TOPIC_BYTES = 192;
  private static final int RANGE_BYTES = 40;
  private static final int STEP_BYTES = 16;

  private static final Failure EXHAUSTED =
      Failure.refused(
          ErrorCode.OVERLOADED,
          "The groups of this group's vnode take too much memory: delete some, or split the vnode.");

  private long usedBytes;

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

  /** A commit that leaves no more steps than its topic has ranges is always paid for. */
  Result<CommitEffect> check(CommitEffect effect) {
    long growth = 0;
    boolean finelyCut = false;
    for (CommitEffect.Advance advance : effect.advances()) {
      SubscribedTopic topic = advance.subscribedTopic();
      int added = advance.to().size() - paidSteps(topic);
      if (added > 0) {
        growth += (long) added * STEP_BYTES;
        finelyCut |= advance.to().size() > 2 * topic.layout().ranges().size() + 16;
      }
    }
    return growth == 0 || usedBytes + growth <= (finelyCut ? MAX_BYTES_FOR_NEW : MAX_BYTES)
        ? Result.ok(effect)
        : Result.failed(EXHAUSTED);
  }

  /** Keys must be able to leave their members, so it is the history of that which gives way. */
  Group trimmed(@Nullable Group before, Group after) {
    long others = usedBytes - bytesOf(before);
    Group kept = others + bytesOf(after) <= MAX_BYTES_FOR_NEW ? after : after.keepingHandovers(1);
    return others + bytesOf(kept) <= MAX_BYTES ? kept : kept.keepingHandovers(0);
  }

  private boolean fits(Group group, GroupChange change, long spent) {
    long growth = growthBy(group, change);
    boolean isNew =
        change instanceof GroupChange.Admit admit
            && admit.topics().stream().anyMatch(topic -> group.subscribedTopic(topic).isEmpty());
    return growth == 0 || usedBytes + spent + growth <= (isNew ? MAX_BYTES_FOR_NEW : MAX_BYTES);
  }

  private static long growthBy(Group group, GroupChange change) {
    return switch (change) {
      case GroupChange.Admit admit ->
          (group.subscribedTopics().isEmpty() ? bytesOf(group) : 0)
              + MEMBER_BYTES
              + admit.topics().stream().mapToLong(topic -> bytesOf(topic, 0, 2)).sum()
              + admit.subscriptions().stream()
                  .mapToLong(each -> growthBy(group, each.layout(), each.start()))
                  .sum();
      case GroupChange.Relayout(var layout) -> growthBy(group, layout, null);
      case GroupChange.Remove remove -> 0;
      case GroupChange.MarkDormant mark -> 0;
    };
  }

  private static long growthBy(Group group, TopicLayout layout, @Nullable StepFunction start) {
    int ranges = layout.ranges().size();
    SubscribedTopic known = group.subscribedTopic(layout.topic()).orElse(null);
    return known == null
        ? bytesOf(layout.topic(), ranges, Math.max(ranges, start == null ? 0 : start.size()))
        : (long) Math.max(0, ranges - known.layout().ranges().size()) * (RANGE_BYTES + STEP_BYTES);
  }

  private static long bytesOf(@Nullable Group group) {
    if (group == null) {
      return 0;
    }
    long bytes = (long) GROUP_BYTES + group.name().value().length();
    for (SubscribedTopic topic : group.subscribedTopics()) {
      bytes += bytesOf(topic.topic(), topic.layout().ranges().size(), paidSteps(topic));
      bytes += 2L * topic.layout().sharedFloors().size() * RANGE_BYTES;
    }
    for (Member member : group.members()) {
      bytes += MEMBER_BYTES;
      for (OwnedKeys owned : member.ownedKeys()) {
        bytes +=
            bytesOf(owned.topic(), 0, owned.since().size() + owned.revoking().membership().size());
      }
    }
    for (HandoverHistory.Handover handover : group.handovers().kept()) {
      bytes += (long) handover.committed().size() * TOPIC_BYTES;
      bytes += (long) handover.steps() * STEP_BYTES;
    }
    return bytes;
  }

  private static long bytesOf(TopicName topic, long ranges, long steps) {
    return TOPIC_BYTES + topic.value().length() + ranges * RANGE_BYTES + steps * STEP_BYTES;
  }

  private static int paidSteps(SubscribedTopic topic) {
    return Math.max(topic.cursor().starts().length, topic.layout().ranges().size());
  }
}

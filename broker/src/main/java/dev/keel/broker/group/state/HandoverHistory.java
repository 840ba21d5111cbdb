package dev.keel.broker.group.state;

import dev.keel.protocol.group.Coverage;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A history of the committed cursor at each rebalance in which a member lost keys. The committed
 * cursor itself cannot tell a member's own commit from its successor's. Only the latest are kept,
 * and forgetting one can make an answer {@link Coverage#UNCERTAIN}, but never wrong.
 *
 * @param kept oldest first
 * @param completeFrom the first generation of which no handover has been forgotten
 * @param created the generation at which the group began. Earlier ones were a deleted namesake's
 */
public record HandoverHistory(
    List<HandoverHistory.Handover> kept, Generation completeFrom, Generation created) {
  private static final int MAX_KEPT = 16;

  /** Keeps a group with very many topics and ranges from holding as many copies of its cursor. */
  private static final int MAX_STEPS = 1 << 16;

  /**
   * All the keys that left their owners at the end of one generation.
   *
   * @param committed present only at those keys
   */
  public record Handover(Generation lastHeld, Map<TopicId, StepFunction> committed) {
    int steps() {
      return committed.values().stream().mapToInt(StepFunction::size).sum();
    }
  }

  static HandoverHistory none(Generation created) {
    return new HandoverHistory(List.of(), created, created);
  }

  /** Notes the keys that were held in {@code before}, and are not held unbroken by {@code now}. */
  HandoverHistory after(Group before, List<Member> now) {
    Map<TopicName, KeySet> held = heldSince(before.generation(), before.members());
    Map<TopicName, KeySet> still = heldSince(before.generation(), now);
    Map<TopicId, StepFunction> committed = new LinkedHashMap<>();
    for (SubscribedTopic subscribedTopic : before.subscribedTopics()) {
      KeySet lost =
          held.getOrDefault(subscribedTopic.topic(), KeySet.NONE)
              .minus(still.getOrDefault(subscribedTopic.topic(), KeySet.NONE));
      if (!lost.isEmpty()) {
        committed.put(subscribedTopic.layout().id(), lost.select(subscribedTopic.committed()));
      }
    }
    return committed.isEmpty() ? this : with(new Handover(before.generation(), committed));
  }

  /**
   * A key has one owner in a generation, so its first handover since the cursor was issued is that
   * of the cursor's member. If that one is forgotten, any later position is still an upper bound.
   *
   * @param subscribedTopic null if the topic has been deleted
   */
  Coverage coverageOf(
      TopicId topic,
      StepFunction positions,
      Generation issued,
      @Nullable SubscribedTopic subscribedTopic) {
    if (created.isAfter(issued)) {
      return Coverage.UNCERTAIN;
    }
    StepFunction handedOver = StepFunction.NONE;
    for (Handover each : kept) {
      if (!issued.isAfter(each.lastHeld())) {
        handedOver = orElse(handedOver, each.committed().getOrDefault(topic, StepFunction.NONE));
      }
    }
    StepFunction committed =
        subscribedTopic == null ? StepFunction.flat(Long.MAX_VALUE) : subscribedTopic.committed();
    if (positions.exceeds(orElse(handedOver, committed))) {
      return Coverage.UNCOMMITTED;
    }
    return positions.exceeds(handedOver) || completeFrom.isAfter(issued)
        ? Coverage.UNCERTAIN
        : Coverage.COMMITTED;
  }

  /** Forgets all but so many handovers. */
  HandoverHistory latest(int count) {
    return trimmed(new ArrayList<>(kept), count);
  }

  private HandoverHistory with(Handover latest) {
    List<Handover> all = new ArrayList<>(kept);
    all.add(latest);
    return trimmed(all, MAX_KEPT);
  }

  private HandoverHistory trimmed(List<Handover> all, int count) {
    Generation from = completeFrom;
    while (all.size() > count
        || (all.size() > 1 && all.stream().mapToInt(Handover::steps).sum() > MAX_STEPS)) {
      from = all.removeFirst().lastHeld().next();
    }
    return new HandoverHistory(List.copyOf(all), from, created);
  }

  private static Map<TopicName, KeySet> heldSince(Generation generation, List<Member> members) {
    Map<TopicName, KeySet> held = new HashMap<>();
    for (Member member : members) {
      for (OwnedKeys owned : member.ownedKeys()) {
        held.merge(owned.topic(), owned.heldSince(generation), KeySet::plus);
      }
    }
    return held;
  }

  private static StepFunction orElse(StepFunction first, StepFunction otherwise) {
    return first.combine(otherwise, (value, other) -> value == StepFunction.ABSENT ? other : value);
  }
}

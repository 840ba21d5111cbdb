package dev.keel.broker.group.state;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Assigns the topics' current ranges evenly among members, moving as few as it can, like Kafka's
 * cooperative sticky assignor. A key is never taken from its owner: the owner is asked to release
 * it, and only an unowned key is assigned.
 */
final class Assignor {
  /** One range, and the member that should have it, as an index. */
  private static final class Slot {
    final TopicName topic;
    final KeyRange range;
    final Subscribers subscribers;
    int target = -1;
    boolean leaving;

    Slot(TopicName topic, KeyRange range, Subscribers subscribers) {
      this.topic = topic;
      this.range = range;
      this.subscribers = subscribers;
    }
  }

  /** One topic's. To search them again for each of its ranges would stall the control loop. */
  private final class Subscribers {
    private final int[] indexes;
    private int least;
    private long foundAtChange = -1;

    Subscribers(Set<Integer> members) {
      this.indexes = members.stream().mapToInt(member -> member).toArray();
    }

    int leastLoaded() {
      if (foundAtChange != changes) {
        foundAtChange = changes;
        least = indexes[0];
        for (int member : indexes) {
          least = load[member] < load[least] ? member : least;
        }
      }
      return least;
    }
  }

  private final List<Member> members;
  private final List<Slot> slots = new ArrayList<>();

  /** For each topic, its subscribers' owned keys, by the index of the member. */
  private final Map<TopicName, Map<Integer, OwnedKeys>> byTopic = new HashMap<>();

  private final Map<TopicName, KeySet> owned = new HashMap<>();
  private final int[] load;
  private long changes;

  private Assignor(List<Member> members) {
    this.members = members;
    this.load = new int[members.size()];
    for (int i = 0; i < members.size(); i++) {
      for (OwnedKeys ownedKeys : members.get(i).ownedKeys()) {
        byTopic
            .computeIfAbsent(ownedKeys.topic(), unused -> new LinkedHashMap<>())
            .put(i, ownedKeys);
      }
    }
  }

  /** The members with their new keys. Keys that they gain are owned since {@code generation}. */
  static List<Member> assign(
      List<Member> members, List<SubscribedTopic> subscribedTopics, Generation generation) {
    Assignor assignor = new Assignor(members);
    subscribedTopics.forEach(subscribedTopic -> assignor.keepWithOwners(subscribedTopic.layout()));
    assignor.assignUnowned();
    assignor.balance();
    return assignor.assignedMembers(generation);
  }

  /**
   * A range stays with its owner; or, if it was merged from several, with that of its first keys.
   */
  private void keepWithOwners(TopicLayout layout) {
    TopicName topic = layout.topic();
    Map<Integer, OwnedKeys> subscribers = byTopic.get(topic);
    if (subscribers == null) {
      return;
    }
    StepFunction owners =
        StepFunction.maxOf(
            subscribers.entrySet().stream()
                .map(subscriber -> subscriber.getValue().keys().at(subscriber.getKey()))
                .toList());
    var candidates = new Subscribers(subscribers.keySet());
    owned.put(topic, new KeySet(owners));
    for (KeyRange range : layout.assignableRanges()) {
      Slot slot = new Slot(topic, range, candidates);
      slots.add(slot);
      KeySet.of(range).select(owners).present().stream()
          .findFirst()
          .ifPresent(
              first -> {
                give(slot, (int) first.value());
                slot.leaving =
                    requireNonNull(subscribers.get(slot.target)).revoking().contains(first.from());
              });
    }
  }

  private void assignUnowned() {
    slots.stream()
        .filter(slot -> slot.target < 0)
        .forEach(slot -> give(slot, slot.subscribers.leastLoaded()));
  }

  /**
   * Each move narrows a gap of two or more, so this ends. Ranges that are leaving anyway go first.
   */
  private void balance() {
    List<Slot> leavingFirst = new ArrayList<>(slots.reversed());
    leavingFirst.sort(Comparator.comparing(slot -> !slot.leaving));
    for (boolean moved = true; moved; ) {
      moved = false;
      for (Slot slot : leavingFirst) {
        int other = slot.subscribers.leastLoaded();
        if (load[slot.target] > load[other] + 1) {
          load[slot.target]--;
          give(slot, other);
          moved = true;
        }
      }
    }
  }

  private List<Member> assignedMembers(Generation generation) {
    List<Map<TopicName, StepFunction.Builder>> targets =
        members.stream()
            .<Map<TopicName, StepFunction.Builder>>map(member -> new HashMap<>())
            .toList();
    slots.forEach(
        slot ->
            targets
                .get(slot.target)
                .computeIfAbsent(slot.topic, unused -> new StepFunction.Builder())
                .add(slot.range.from(), slot.range.to(), 0));
    List<Member> assigned = new ArrayList<>();
    for (int i = 0; i < members.size(); i++) {
      List<OwnedKeys> holdings = new ArrayList<>();
      for (OwnedKeys old : members.get(i).ownedKeys()) {
        KeySet target =
            new KeySet(
                targets.get(i).getOrDefault(old.topic(), new StepFunction.Builder()).build());
        StepFunction gained =
            target.minus(requireNonNull(owned.get(old.topic()))).at(generation.value());
        holdings.add(new OwnedKeys(old.topic(), old.since().max(gained), old.keys().minus(target)));
      }
      assigned.add(new Member(members.get(i).id(), List.copyOf(holdings)));
    }
    return List.copyOf(assigned);
  }

  private void give(Slot slot, int member) {
    slot.target = member;
    load[member]++;
    changes++;
  }
}

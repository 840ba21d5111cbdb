package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The copies that may have acknowledged records beyond their sealed ends. Only a seal adds one.
 * Only a verdict removes one: the audit's, the operator's, or the deletion of its topic.
 *
 * <p>So nothing deletes a copy that is here, and the excess of any other copy is of no value.
 */
public final class PossibleTails {
  private final Map<DiskId, Map<SegmentId, PossibleTail>> byHolder = new LinkedHashMap<>();

  public List<DiskId> holders() {
    return List.copyOf(byHolder.keySet());
  }

  public Stream<PossibleTail> all() {
    return byHolder.values().stream().flatMap(tails -> tails.values().stream());
  }

  public Stream<PossibleTail> heldBy(DiskId holder) {
    return byHolder.getOrDefault(holder, Map.of()).values().stream();
  }

  public boolean isHeldBy(DiskId holder, SegmentId segment) {
    return find(holder, segment) != null;
  }

  public @Nullable PossibleTail find(DiskId holder, SegmentId segment) {
    return byHolder.getOrDefault(holder, Map.of()).get(segment);
  }

  /** The topics that have tails, and whose creation a rollback has taken back. */
  public Set<TopicId> takenBackTopics() {
    return all()
        .filter(tail -> tail.takenBackTopic() != null)
        .map(tail -> tail.segment().topic())
        .collect(Collectors.toSet());
  }

  /** The lowest number among the segments of a topic that a disk must keep for their tails. */
  long lowestNumber(DiskId holder, TopicId topic) {
    return heldBy(holder)
        .filter(tail -> tail.segment().topic().equals(topic))
        .mapToLong(tail -> tail.segment().number())
        .reduce(Long.MAX_VALUE, Math::min);
  }

  void put(PossibleTail tail) {
    byHolder
        .computeIfAbsent(tail.holder(), absent -> new LinkedHashMap<>())
        .put(tail.segment(), tail);
  }

  void remove(PossibleTail tail) {
    byHolder.computeIfPresent(
        tail.holder(),
        (holder, tails) -> {
          tails.remove(tail.segment());
          return tails.isEmpty() ? null : tails;
        });
  }
}

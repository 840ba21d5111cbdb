package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.Discard;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What each replica has yet to do about segments that are sealed or gone, oldest first. */
public final class Chores {
  private final Map<DiskId, Map<SegmentId, DataRequest.Chore>> owed = new LinkedHashMap<>();

  public List<DiskId> debtors() {
    return List.copyOf(owed.keySet());
  }

  public Collection<DataRequest.Chore> owedBy(DiskId replica) {
    return Collections.unmodifiableCollection(owed.getOrDefault(replica, Map.of()).values());
  }

  /** Whether a replica may not yet hold the whole of a sealed segment. */
  public boolean isUnsettled(DiskId replica, SegmentId segment) {
    return owed.getOrDefault(replica, Map.of()).containsKey(segment);
  }

  /** A later chore about a segment takes the place of an earlier one. */
  void add(DiskId replica, DataRequest.Chore chore) {
    owed.computeIfAbsent(replica, unused -> new LinkedHashMap<>()).put(chore.id(), chore);
  }

  void addForReplicas(Replicated segment, DataRequest.Chore chore) {
    segment.replicas().forEach(replica -> add(replica, chore));
  }

  /** Says whether the chore was still owed. */
  boolean finish(DiskId replica, DataRequest.Chore chore) {
    Map<SegmentId, DataRequest.Chore> chores = owed.get(replica);
    if (chores == null || !chores.remove(chore.id(), chore)) {
      return false;
    }
    if (chores.isEmpty()) {
      owed.remove(replica);
    }
    return true;
  }

  void forget(DiskId replica) {
    owed.remove(replica);
  }

  /** Replaces all chores about a topic by one for each replica concerned: to discard all of it. */
  void discardTopic(TopicId topic, Stream<Replicated> segments) {
    Discard everything = new Discard(new SegmentId(topic, Long.MAX_VALUE), Long.MAX_VALUE);
    owed.values()
        .forEach(
            chores -> {
              if (chores.keySet().removeIf(segment -> segment.topic().equals(topic))) {
                chores.put(everything.id(), everything);
              }
            });
    segments.forEach(segment -> addForReplicas(segment, everything));
  }

  void save(Consumer<SavedTopics> out) {
    owed.forEach(
        (replica, chores) ->
            chores.values().forEach(chore -> out.accept(new SavedTopics.Owed(replica, chore))));
  }
}

package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.DeleteCopy;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What each replica has yet to do about segments that are sealed or gone, oldest first. */
public final class ReplicaTaskQueues {
  private final Map<DiskId, Map<SegmentId, DataRequest.ReplicaTask>> owed = new LinkedHashMap<>();

  public List<DiskId> debtors() {
    return List.copyOf(owed.keySet());
  }

  public Collection<DataRequest.ReplicaTask> owedBy(DiskId replica) {
    return Collections.unmodifiableCollection(owed.getOrDefault(replica, Map.of()).values());
  }

  /** Whether a replica may not yet hold the whole of a sealed segment. */
  public boolean isUnsettled(DiskId replica, SegmentId segment) {
    return owed.getOrDefault(replica, Map.of()).containsKey(segment);
  }

  /** A later chore about a segment takes the place of an earlier one. */
  void add(DiskId replica, DataRequest.ReplicaTask task) {
    owed.computeIfAbsent(replica, unused -> new LinkedHashMap<>()).put(task.id(), task);
  }

  void addForReplicas(ReplicatedSegment segment, DataRequest.ReplicaTask task) {
    segment.replicas().forEach(replica -> add(replica, task));
  }

  /** Says whether the chore was still owed. */
  boolean finish(DiskId replica, DataRequest.ReplicaTask task) {
    Map<SegmentId, DataRequest.ReplicaTask> tasks = owed.get(replica);
    if (tasks == null || !tasks.remove(task.id(), task)) {
      return false;
    }
    if (tasks.isEmpty()) {
      owed.remove(replica);
    }
    return true;
  }

  void forget(DiskId replica) {
    owed.remove(replica);
  }

  /** Replaces all chores about a topic by one for each replica concerned: to discard all of it. */
  void discardTopic(TopicId topic, Stream<ReplicatedSegment> segments) {
    DeleteCopy everything = new DeleteCopy(new SegmentId(topic, Long.MAX_VALUE), Long.MAX_VALUE);
    owed.values()
        .forEach(
            tasks -> {
              if (tasks.keySet().removeIf(segment -> segment.topic().equals(topic))) {
                tasks.put(everything.id(), everything);
              }
            });
    segments.forEach(segment -> addForReplicas(segment, everything));
  }

  void save(Consumer<TopicSnapshotItem> out) {
    owed.forEach(
        (replica, tasks) ->
            tasks.values().forEach(task -> out.accept(new TopicSnapshotItem.Owed(replica, task))));
  }
}

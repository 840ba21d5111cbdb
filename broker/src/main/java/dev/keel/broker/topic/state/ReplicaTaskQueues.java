package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.DeleteCopy;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Each replica's pending tasks, oldest first: copies of sealed segments to complete, and copies of
 * deleted segments to delete.
 */
public final class ReplicaTaskQueues {
  /** A topic's segments are numbered from 1. */
  private static final long BELOW_ALL_NUMBERS = 0;

  private final Map<DiskId, Map<SegmentId, DataRequest.ReplicaTask>> pending =
      new LinkedHashMap<>();

  public List<DiskId> replicasWithTasks() {
    return List.copyOf(pending.keySet());
  }

  public Collection<DataRequest.ReplicaTask> tasksOf(DiskId replica) {
    return Collections.unmodifiableCollection(pending.getOrDefault(replica, Map.of()).values());
  }

  /**
   * The tasks that complete a replica's copies of sealed segments. Each names all the segment's
   * replicas.
   */
  public Stream<DataRequest.CompleteCopy> incompleteCopiesOf(DiskId replica) {
    return tasksOf(replica).stream()
        .flatMap(
            task ->
                task instanceof DataRequest.CompleteCopy copy ? Stream.of(copy) : Stream.empty());
  }

  /** Whether a replica may not yet hold the whole of a sealed segment. */
  public boolean hasPendingTask(DiskId replica, SegmentId segment) {
    return pending.getOrDefault(replica, Map.of()).containsKey(segment);
  }

  public boolean isCompleting(DiskId replica, SegmentId segment) {
    return pending.getOrDefault(replica, Map.of()).get(segment) instanceof DataRequest.CompleteCopy;
  }

  public boolean hasDeletions(DiskId replica, int atLeast) {
    return tasksOf(replica).stream().filter(DeleteCopy.class::isInstance).limit(atLeast).count()
        == atLeast;
  }

  /** A later task for a segment replaces the earlier one. */
  void add(DiskId replica, DataRequest.ReplicaTask task) {
    pending.computeIfAbsent(replica, unused -> new LinkedHashMap<>()).put(task.id(), task);
  }

  void addForReplicas(ReplicatedSegment segment, DataRequest.ReplicaTask task) {
    segment.replicas().forEach(replica -> add(replica, task));
  }

  /**
   * One task deletes all of a replica's copies below a number, so the tasks are bounded by topics
   * and replicas, however many segments expire. A segment gets its own only if a lower one is kept.
   */
  void deleteExpired(DiskId replica, SegmentId segment, long lowestKept) {
    if (segment.number() >= lowestKept || hasPendingTask(replica, segment)) {
      add(replica, new DeleteCopy(segment, lowestKept));
      return;
    }
    var shared = new SegmentId(segment.topic(), BELOW_ALL_NUMBERS);
    if (!(pending.getOrDefault(replica, Map.of()).get(shared) instanceof DeleteCopy earlier
        && earlier.lowestKept() >= lowestKept)) {
      add(replica, new DeleteCopy(shared, lowestKept));
    }
  }

  /** A task that has been replaced meanwhile does not end its replacement. */
  void finish(DiskId replica, DataRequest.ReplicaTask task) {
    if (task.equals(pending.getOrDefault(replica, Map.of()).get(task.id()))) {
      cancel(replica, task.id());
    }
  }

  void cancel(DiskId replica, SegmentId segment) {
    Map<SegmentId, DataRequest.ReplicaTask> tasks = pending.get(replica);
    if (tasks != null && tasks.remove(segment) != null && tasks.isEmpty()) {
      pending.remove(replica);
    }
  }

  void forget(DiskId replica) {
    pending.remove(replica);
  }

  /** Replaces all tasks for a topic by one for each replica concerned: to delete all its copies. */
  void deleteTopic(TopicId topic, Stream<DiskId> disks) {
    DeleteCopy everything = new DeleteCopy(new SegmentId(topic, Long.MAX_VALUE), Long.MAX_VALUE);
    pending
        .values()
        .forEach(
            tasks -> {
              if (tasks.keySet().removeIf(segment -> segment.topic().equals(topic))) {
                tasks.put(everything.id(), everything);
              }
            });
    // Sorted, since the order of a page's dictionary may differ between replicas.
    disks.sorted(Comparator.comparingLong(DiskId::value)).forEach(disk -> add(disk, everything));
  }

  void save(Consumer<TopicSnapshotItem> out) {
    pending.forEach(
        (replica, tasks) ->
            tasks
                .values()
                .forEach(task -> out.accept(new TopicSnapshotItem.PendingTask(replica, task))));
  }
}

package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.DataRequest.AuditCopy;
import dev.keel.protocol.wire.DataRequest.CompleteCopy;
import dev.keel.protocol.wire.DataRequest.DeleteCopy;
import dev.keel.protocol.wire.DataRequest.ReplicaTask;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Each replica's pending tasks, at most one for a segment. Each kind has a queue of its own, oldest
 * first, since what stops one kind (a full disk, a vnode without a leader) does not stop the
 * others.
 */
public final class ReplicaTaskQueues {
  /** What a task does to a copy. */
  public enum Kind {
    COMPLETE,
    DELETE,
    AUDIT;

    static Kind of(ReplicaTask task) {
      return switch (task) {
        case CompleteCopy complete -> COMPLETE;
        case DeleteCopy delete -> DELETE;
        case AuditCopy audit -> AUDIT;
      };
    }
  }

  /** A topic's segments are numbered from 1. */
  private static final long BELOW_ALL_NUMBERS = 0;

  /** No map in it is empty. */
  private final Map<DiskId, Map<Kind, Map<SegmentId, ReplicaTask>>> pending = new LinkedHashMap<>();

  public List<DiskId> replicasWithTasks() {
    return List.copyOf(pending.keySet());
  }

  public List<ReplicaTask> tasksOf(DiskId replica) {
    return queuesOf(replica).values().stream().flatMap(queue -> queue.values().stream()).toList();
  }

  public Map<SegmentId, ReplicaTask> tasksOf(DiskId replica, Kind kind) {
    return Collections.unmodifiableMap(queuesOf(replica).getOrDefault(kind, Map.of()));
  }

  /**
   * The tasks that complete a replica's copies of sealed segments. Each names all the segment's
   * replicas.
   */
  public Stream<CompleteCopy> incompleteCopiesOf(DiskId replica) {
    return tasksOf(replica, Kind.COMPLETE).values().stream().map(CompleteCopy.class::cast);
  }

  /** Whether a replica may not yet hold the whole of a sealed segment. */
  public boolean hasPendingTask(DiskId replica, SegmentId segment) {
    return queuesOf(replica).values().stream().anyMatch(queue -> queue.containsKey(segment));
  }

  public boolean isCompleting(DiskId replica, SegmentId segment) {
    return tasksOf(replica, Kind.COMPLETE).containsKey(segment);
  }

  /** A later task for a segment replaces the earlier one. */
  void add(DiskId replica, ReplicaTask task) {
    var queues = pending.computeIfAbsent(replica, unused -> new EnumMap<>(Kind.class));
    Kind kind = Kind.of(task);
    queues.computeIfAbsent(kind, unused -> new LinkedHashMap<>()).put(task.id(), task);
    queues.forEach(
        (other, queue) -> {
          if (other != kind) {
            queue.remove(task.id());
          }
        });
    queues.values().removeIf(Map::isEmpty);
  }

  void addForReplicas(ReplicatedSegment segment, ReplicaTask task) {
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
    if (!(tasksOf(replica, Kind.DELETE).get(shared) instanceof DeleteCopy earlier
        && earlier.lowestKept() >= lowestKept)) {
      add(replica, new DeleteCopy(shared, lowestKept));
    }
  }

  /** A task that has been replaced meanwhile does not end its replacement. */
  void finish(DiskId replica, ReplicaTask task) {
    if (task.equals(tasksOf(replica, Kind.of(task)).get(task.id()))) {
      cancel(replica, task.id());
    }
  }

  void cancel(DiskId replica, SegmentId segment) {
    var queues = pending.get(replica);
    if (queues == null) {
      return;
    }
    queues.values().forEach(queue -> queue.remove(segment));
    queues.values().removeIf(Map::isEmpty);
    if (queues.isEmpty()) {
      pending.remove(replica);
    }
  }

  void forget(DiskId replica) {
    pending.remove(replica);
  }

  /** Replaces all tasks for a topic by one for each replica concerned: to delete all its copies. */
  void deleteTopic(TopicId topic, Term now, Stream<DiskId> disks) {
    DeleteCopy everything = DeleteCopy.ofTopic(topic, now);
    for (DiskId replica : replicasWithTasks()) {
      boolean concerned = false;
      for (Map<SegmentId, ReplicaTask> queue : queuesOf(replica).values()) {
        concerned |= queue.keySet().removeIf(segment -> segment.topic().equals(topic));
      }
      if (concerned) {
        add(replica, everything);
      }
    }
    // Sorted, since the order of a page's dictionary may differ between replicas.
    disks.sorted(Comparator.comparingLong(DiskId::value)).forEach(disk -> add(disk, everything));
  }

  void save(Consumer<TopicSnapshotItem> out) {
    for (DiskId replica : pending.keySet()) {
      tasksOf(replica)
          .forEach(task -> out.accept(new TopicSnapshotItem.PendingTask(replica, task)));
    }
  }

  private Map<Kind, Map<SegmentId, ReplicaTask>> queuesOf(DiskId replica) {
    return pending.getOrDefault(replica, Map.of());
  }
}

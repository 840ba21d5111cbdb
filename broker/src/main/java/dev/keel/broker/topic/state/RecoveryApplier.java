package dev.keel.broker.topic.state;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.topic.state.RecoveryStep.Finding;
import dev.keel.broker.topic.state.TopicCommand.AddReplicas;
import dev.keel.common.Done;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SharedFloor;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Applies the {@link RecoveryStep}s. The vnode serves nothing until the last. */
final class RecoveryApplier {
  private final TopicStateMachine topics;
  private final SealedSegmentEditor editor;

  RecoveryApplier(TopicStateMachine topics, SealedSegmentEditor editor) {
    this.topics = topics;
    this.editor = editor;
  }

  Result<Done> apply(RecoveryStep step) {
    Topic topic = topics.find(step.topic());
    switch (step) {
      case RecoveryStep.Drop drop -> {
        if (topic != null) {
          topics.remove(topic, List.of());
        }
        topics.replicaTasks().deleteTopic(drop.topic(), topics.term(), drop.holders().stream());
      }
      case RecoveryStep.Displace(var id) -> {
        if (topic != null) {
          topics.remove(topic, List.of());
          cancelDeletions(id);
        }
      }
      case RecoveryStep.Declare declare ->
          declare(
              topic != null
                  ? topic
                  : topics.make(declare.name(), declare.topic(), declare.settings()),
              declare.settings());
      case RecoveryStep.Adopt adopt -> {
        // A returning broker's tails come while the vnode serves, so the topic may be gone.
        for (Finding finding : adopt.findings()) {
          if (topic != null) {
            adopt(topic, finding);
          } else if (finding instanceof Finding.Tail(var tail) && tail.takenBackTopic() != null) {
            topics.tails().put(tail);
          }
        }
      }
      case RecoveryStep.Reopen reopen -> reopen(requireNonNull(topic), reopen);
    }
    return Result.ok(Done.DONE);
  }

  /** The survivor's last entries may never have been committed, so they must delete no copy. */
  private void declare(Topic topic, TopicSettings settings) {
    topic.alter(settings, topics.term());
    cancelDeletions(topic.id());
  }

  private void cancelDeletions(TopicId topic) {
    ReplicaTaskQueues tasks = topics.replicaTasks();
    for (DiskId replica : tasks.replicasWithTasks()) {
      tasks.tasksOf(replica, ReplicaTaskQueues.Kind.DELETE).keySet().stream()
          .filter(segment -> segment.topic().equals(topic))
          .toList()
          .forEach(segment -> tasks.cancel(replica, segment));
    }
  }

  private void adopt(Topic topic, Finding finding) {
    switch (finding) {
      case Finding.Sealed sealed -> adopt(topic, sealed);
      case Finding.Empty(var segment) -> forget(topic, segment);
      case Finding.Moved(var segment, var unlisted, var lacking) -> {
        unlisted.forEach(
            disk ->
                editor.addReplicas(
                    new AddReplicas(List.of(new AddReplicas.Addition(segment, disk)))));
        lacking.forEach(disk -> editor.markCopyIncomplete(disk, List.of(segment)));
      }
      case Finding.Cut(var segment, long end) ->
          editor.cut(new TopicCommand.CutSegments(topic.id(), Map.of(segment, end)));
      case Finding.Missing(var gap) -> {
        topic.addBoundariesOf(gap.keys());
        topic.gaps().add(gap);
        topic.producers().doubtSegment(gap.segment().number(), gap.keys());
      }
      case Finding.Expired(var segment) -> {
        var id = new SegmentId(topic.id(), segment.number());
        forget(topic, id);
        topic.addBoundariesOf(segment.keys());
        topic.producers().doubtSegment(segment.number(), segment.keys());
        var unused =
            topic.expire(List.of(), Floor.over(new SharedFloor(segment.keys(), segment.end())));
      }
      case Finding.Trimmed(var segment, long start) -> trim(topic, segment, start);
      case Finding.Tail(var tail) -> topics.tails().put(tail);
    }
  }

  /** No known segment follows it on any of its keys, so it may come last in the index. */
  private void adopt(Topic topic, Finding.Sealed sealed) {
    SealedSegment segment = sealed.segment();
    forget(topic, segment.id());
    topic.addBoundariesOf(segment.segment().keys());
    topic.sealedSegments().add(segment);
    topic.skippedNumbers().endAt(segment.id().number());
    for (DiskId replica : segment.replicas()) {
      Optional.ofNullable(topics.tails().find(replica, segment.id()))
          .ifPresent(topics.tails()::remove);
    }
    sealed
        .unfinished()
        .forEach(replica -> topics.replicaTasks().add(replica, segment.completeCopy()));
    topic
        .producers()
        .addSealed(segment.id().number(), segment.segment().keys(), sealed.lastSequences());
    var unused = topics.producers().raiseFloors(topic, sealed.unknownNames());
    if (sealed.lastSequences().isEmpty()) {
      topic.producers().doubtSegment(segment.id().number(), segment.segment().keys());
    }
  }

  private void trim(Topic topic, SegmentId id, long start) {
    SealedSegment known = topics.sealed(id);
    if (known == null) {
      return;
    }
    KeyRange keys = known.segment().keys();
    topic.producers().doubtSegment(id.number(), keys);
    var unused =
        topic.expire(List.of(), Floor.over(new SharedFloor(keys, Math.min(start, known.end()))));
    if (start >= known.end()) {
      forget(topic, id);
    } else if (start >= known.segment().start()) {
      editor.trim(known.trimmedTo(start));
    }
  }

  private void forget(Topic topic, SegmentId id) {
    SealedSegment known = topics.sealed(id);
    if (known != null) {
      known.replicas().forEach(replica -> topics.replicaTasks().cancel(replica, id));
      topic.sealedSegments().edit(List.of(id), old -> Optional.empty());
      topic.producers().doubtSealed();
    }
  }

  private void reopen(Topic topic, RecoveryStep.Reopen reopen) {
    topic.reopen(reopen, topics.nextLayoutVersion(), topics.counterFloor(), topics.term());
    topic.producers().doubtNames();
    topic.producers().doubtNotes();
    topic.producers().doubtAcknowledged();
    topics.producers().sealed(topic);
  }
}

package dev.keel.broker.topic.state;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.keel.common.Done;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.DataRequest;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Applies the commands that change sealed segments' dates, ends and replicas. */
final class SealedSegmentEditor {
  private final TopicStateMachine topics;
  private final ReplicaTaskQueues replicaTasks;

  SealedSegmentEditor(TopicStateMachine topics, ReplicaTaskQueues replicaTasks) {
    this.topics = topics;
    this.replicaTasks = replicaTasks;
  }

  Result<Done> removeReplica(TopicCommand.RemoveReplica remove) {
    return editSealed(remove.segments(), segment -> segment.without(remove.disk()));
  }

  Result<Done> discardSurplus(TopicCommand.DiscardSurplus discard) {
    return editSealed(
        discard.segments(),
        segment -> {
          if (!topics.isSurplus(segment, discard.disk(), discard.kept())) {
            return segment;
          }
          replicaTasks.add(discard.disk(), new DataRequest.AuditCopy(segment.id()));
          return segment.without(discard.disk());
        });
  }

  Result<Done> addReplicas(TopicCommand.AddReplicas add) {
    Map<SegmentId, DiskId> added = new LinkedHashMap<>();
    add.additions().forEach(addition -> added.put(addition.segment(), addition.disk()));
    return editSealed(
        added.keySet(), segment -> addReplica(segment, requireNonNull(added.get(segment.id()))));
  }

  /** Every replica that is still to be filled may then fetch from the new one too. */
  private SealedSegment addReplica(SealedSegment before, DiskId disk) {
    if (before.replicas().contains(disk)) {
      return before;
    }
    SealedSegment after = before.with(disk);
    after.replicas().stream()
        .filter(replica -> replica.equals(disk) || replicaTasks.hasPendingTask(replica, after.id()))
        .forEach(replica -> replicaTasks.add(replica, after.completeCopy()));
    return after;
  }

  /** Edits those of the segments that still exist, repacking each page once. */
  private Result<Done> editSealed(
      Collection<SegmentId> segments, UnaryOperator<SealedSegment> edit) {
    segments.stream()
        .filter(id -> topics.find(id.topic()) != null)
        .collect(groupingBy(SegmentId::topic, LinkedHashMap::new, toList()))
        .forEach(
            (topic, ids) ->
                requireNonNull(topics.find(topic))
                    .sealedSegments()
                    .edit(ids, edit.andThen(Optional::of)));
    return Result.ok(Done.DONE);
  }

  Result<Done> markCopyIncomplete(DiskId replica, List<SegmentId> segments) {
    for (SegmentId id : segments) {
      SealedSegment segment = topics.sealed(id);
      if (segment != null && segment.replicas().contains(replica)) {
        replicaTasks.add(replica, segment.completeCopy());
      }
    }
    return Result.ok(Done.DONE);
  }

  Result<Done> cut(TopicCommand.CutSegments cut) {
    Mark.SEALED_SEGMENT_IS_CUT.reach();
    Topic topic = topics.find(cut.topic());
    if (topic != null) {
      topic
          .sealedSegments()
          .edit(
              cut.ends().keySet(),
              whole -> cut(topic, whole, requireNonNull(cut.ends().get(whole.id()))));
    }
    return Result.ok(Done.DONE);
  }

  /** What any replica turns out to have beyond the new end is an orphaned tail. */
  private Optional<SealedSegment> cut(Topic topic, SealedSegment whole, long copyEnd) {
    if (copyEnd >= whole.end()) {
      return Optional.of(whole);
    }
    Segment segment = whole.segment();
    long end = Math.max(segment.start(), copyEnd);
    topic.producers().doubtSealed();
    topic.noteLayoutChange(topics.nextLayoutVersion(), false); // It has a new shared floor.
    topic
        .gaps()
        .add(new Gap(whole.id(), segment.keys(), end, whole.end(), whole.lastTimestampMillis()));
    Optional<SealedSegment> kept =
        end > segment.start() ? Optional.of(whole.cutAt(end)) : Optional.empty();
    for (DiskId replica : whole.replicas()) {
      topics.tails().put(new PossibleTail(whole.id(), replica, end, List.of()));
      replicaTasks.cancel(replica, whole.id());
    }
    kept.ifPresent(shorter -> replicaTasks.addForReplicas(shorter, shorter.completeCopy()));
    return kept;
  }

  /** The floor must be over what goes. A replica trims its copy as it completes it again. */
  void trim(SealedSegment rest) {
    editSealed(List.of(rest.id()), old -> rest);
    replicaTasks.addForReplicas(rest, rest.completeCopy());
  }

  Result<Done> date(TopicCommand.DateSegments date) {
    return editSealed(
        date.segments(),
        segment ->
            segment.isDated()
                ? segment.datedNoLaterThan(date.sealedByMillis())
                : segment.datedAt(date.sealedByMillis(), topics.clock().uptimeMillis()));
  }
}

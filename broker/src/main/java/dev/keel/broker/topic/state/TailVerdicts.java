package dev.keel.broker.topic.state;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Done;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.DeleteCopy;
import java.util.Optional;

/**
 * Applies the verdicts on {@link PossibleTails}, and has the holders free what was kept for them.
 */
final class TailVerdicts {
  private final TopicStateMachine topics;

  TailVerdicts(TopicStateMachine topics) {
    this.topics = topics;
  }

  /** The first verdict stands, since an operator may already have seen it. */
  Result<Done> judge(TopicCommand.JudgeTails verdicts) {
    DiskId holder = verdicts.holder();
    verdicts.harmless().forEach(id -> awaitingAudit(holder, id).ifPresent(this::release));
    verdicts
        .orphanedEnds()
        .forEach(
            (id, end) ->
                awaitingAudit(holder, id)
                    .ifPresent(tail -> topics.tails().put(tail.endingAt(end))));
    return Result.ok(Done.DONE);
  }

  Result<Done> discard(OrphanedTail orphaned) {
    if (topics.lists(orphaned)) {
      release(requireNonNull(topics.tails().find(orphaned.holder(), orphaned.segment())));
    }
    return Result.ok(Done.DONE);
  }

  /** The topic must be gone already. */
  void discardAllOf(TopicId topic) {
    topics
        .tails()
        .all()
        .filter(tail -> tail.segment().topic().equals(topic))
        .toList()
        .forEach(this::release);
  }

  private Optional<PossibleTail> awaitingAudit(DiskId holder, SegmentId segment) {
    return Optional.ofNullable(topics.tails().find(holder, segment))
        .filter(tail -> !tail.isOrphaned());
  }

  /** A replica's tail goes with its copy, when that expires or is surplus. */
  private void release(PossibleTail tail) {
    topics.tails().remove(tail);
    SealedSegment sealed = topics.sealed(tail.segment());
    if (sealed == null) {
      topics.replicaTasks().add(tail.holder(), new DeleteCopy(tail.segment(), 0));
    } else if (!sealed.replicas().contains(tail.holder())) {
      topics.replicaTasks().add(tail.holder(), new DataRequest.AuditCopy(tail.segment()));
    }
  }
}

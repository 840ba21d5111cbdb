package dev.keel.broker.topic.seal;

import dev.keel.broker.monitoring.SealReason;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Gap;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.Mark;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.OfflineRange;
import dev.keel.protocol.topic.Revival;
import dev.keel.protocol.wire.DataRequest.Fence;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lets the seal of an offline range end from its surviving copy, on an operator's command. It is
 * the counterpart of Kafka's unclean leader election, and may lose acknowledged records.
 *
 * <p>The permission is replicated before it is used, so any later leader finishes the seal. The
 * successor starts at {@link Segment#positionLimit}, so no position is ever given to two records.
 */
public final class OfflineRangeRevival {
  /** Shortens those of a topic's sealed segments that have no whole copy left. */
  public interface SealedSegmentCutter {
    void cut(Topic topic, List<SegmentId> segments, Callback<Done> done);
  }

  private final TopicContext context;
  private final SegmentSealer sealer;
  private final SealedSegmentCutter cutter;

  public OfflineRangeRevival(
      TopicContext context, SegmentSealer sealer, SealedSegmentCutter cutter) {
    this.cutter = cutter;
    this.context = context;
    this.sealer = sealer;
  }

  /** With no replica to fence, the rest of the cluster must stop the writer. */
  static void longestSurvivingCopy(
      TopicContext context, ActiveRange range, Callback<SegmentEnd> done) {
    if (range.survivors(context.map()).isEmpty()) {
      Mark.REVIVAL_HAS_NO_REPLICA_TO_FENCE.reach();
      LostWriterFence.confirm(
          context,
          range.writer(),
          done.delegateFailure(fenced -> fenceSurvivors(context, range, done)));
    } else {
      fenceSurvivors(context, range, done);
    }
  }

  /** Fences every copy that is not lost, those of former followers too, and takes the longest. */
  private static void fenceSurvivors(
      TopicContext context, ActiveRange range, Callback<SegmentEnd> done) {
    Mark.REVIVAL_ENDS_A_SEGMENT.reach();
    List<DiskId> survivors = range.replicas().stream().filter(context.map()::isServing).toList();
    Gather.<DiskId, Fence.Fenced>all(
        survivors,
        (disk, fenced) -> context.replicas().call(disk, new Fence(range.segment()), fenced),
        done.delegateFailure(
            copies -> {
              CopySummary longest =
                  copies.stream()
                      .map(Fence.Fenced::copy)
                      .max(Comparator.comparingLong(CopySummary::end))
                      .orElse(CopySummary.EMPTY);
              Stream<DiskId> lost =
                  range.replicas().stream().filter(disk -> !survivors.contains(disk));
              done.ok(
                  SegmentEnd.of(range.segment(), longest, lost, List.of())
                      .foundFrom(copies, false)
                      .withoutMajority(range.segment(), context.loop().wallMillis()));
            }));
  }

  /** Must follow a ReadIndex round. A seal that is no revival waits for its writer or fences it. */
  public void confirmActive(SegmentId segment, Callback<Done> done) {
    Topic topic = context.topics().find(segment.topic());
    if (topic != null && topic.rangeOf(segment).filter(range -> !range.reviving()).isPresent()) {
      done.ok(Done.DONE);
    } else {
      done.refuse(ErrorCode.CONFLICT, "The segment has ended.");
    }
  }

  public void revive(Topic topic, List<OfflineRange> named, Callback<Revival> done) {
    List<ActiveRange> active =
        named.stream()
            .flatMap(range -> topic.rangeOf(range.segment()).stream())
            .distinct()
            .toList();
    if (named.stream().anyMatch(range -> !range.segment().topic().equals(topic.id()))) {
      done.refuse(ErrorCode.BAD_REQUEST, "A revival may name only its own topic's segments.");
    } else if (named.isEmpty()
        || active.stream().anyMatch(range -> !range.reviving() && !isOffline(range))) {
      done.refuse(
          ErrorCode.CONFLICT,
          "Topic '"
              + topic.name()
              + "' has no range to revive: that needs two of its brokers to be lost, not just down.");
    } else {
      List<SegmentId> givenUp =
          named.stream()
              .filter(range -> range.survivors().isEmpty())
              .map(OfflineRange::segment)
              .toList();
      Callback<Done> ended = done.delegateFailure(all -> done.ok(keptOf(topic, named)));
      cutter.cut(
          topic,
          named.stream().map(OfflineRange::segment).toList(),
          done.delegateFailure(cut -> endAll(topic, active, givenUp, false, ended)));
    }
  }

  /**
   * Ends the offline ranges of a topic that is being deleted, whose records are given up anyway. A
   * range with no replica to fence needs the explicit command, since its permits cannot be revoked.
   */
  public void reviveForDeletion(Topic topic, Callback<Done> done) {
    List<ActiveRange> offline = topic.ranges().stream().filter(this::isOffline).toList();
    if (offline.stream()
        .anyMatch(range -> !range.reviving() && range.survivors(context.map()).isEmpty())) {
      done.refuse(
          ErrorCode.CONFLICT,
          "A range of topic '"
              + topic.name()
              + "' has lost all its replicas: revive the topic first.");
    } else {
      endAll(topic, offline, List.of(), true, done);
    }
  }

  /**
   * Each range waits for a survivor's fence, which revokes its permits, unless it is among the
   * {@code givenUp}: the ranges that the operator knew to have no survivor.
   */
  private void endAll(
      Topic topic,
      List<ActiveRange> ranges,
      List<SegmentId> givenUp,
      boolean forDeletion,
      Callback<Done> done) {
    Gather.<ActiveRange, Done>all(
        ranges,
        (range, ended) -> end(topic, range, givenUp.contains(range.id()), forDeletion, ended),
        Callback.of(
            all -> done.ok(Done.DONE), failure -> done.fail(failure.withOutcome(Outcome.UNKNOWN))));
  }

  private void end(
      Topic topic, ActiveRange ending, boolean givenUp, boolean forDeletion, Callback<Done> done) {
    ActiveRange range = topic.rangeAt(ending.keys().from());
    Callback<Done> again =
        done.delegateFailure(changed -> end(topic, ending, givenUp, forDeletion, done));
    if (!context.topics().isActive(topic, ending)) {
      done.ok(Done.DONE);
    } else if (range.sealing() != null
        && !range.reviving()
        && (givenUp || sealer.hasFencedAReplicaOf(range))) {
      context
          .leadership()
          .propose(new TopicCommand.AllowRevival(topic.name(), range.id(), forDeletion), again);
    } else {
      sealer.roll(topic, range, SealReason.REVIVAL, again);
    }
  }

  /** Reads the result from the sealed segments, so that a retried request gets the same reply. */
  private Revival keptOf(Topic topic, List<OfflineRange> ranges) {
    List<Revival.Kept> kept = new ArrayList<>();
    for (OfflineRange range : ranges) {
      SealedSegment sealed = context.topics().sealed(range.segment());
      long records = sealed == null ? 0 : sealed.end() - sealed.segment().start();
      Gap gap = topic.gaps().of(range.segment());
      if (gap != null) {
        kept.add(
            new Revival.Kept(
                range.keys(), records, gap.lastTimestampMillis(), gap.to() - gap.from()));
      } else {
        kept.add(
            new Revival.Kept(
                range.keys(), records, sealed == null ? 0 : sealed.lastTimestampMillis()));
      }
    }
    return new Revival(kept);
  }

  private boolean isOffline(ActiveRange range) {
    return range.isOffline(context.map());
  }
}

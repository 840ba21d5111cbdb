package dev.keel.broker.topic.state;

import dev.keel.broker.clock.MajorityTime;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.DiskProgress;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.CopySummary;
import dev.keel.protocol.segment.FollowerTenure;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.PossibleGap;
import dev.keel.protocol.topic.SharedFloor;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.TopicRequest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The Raft commands that change a vnode's topics. The leader has already fixed every time and
 * random choice in them, so they apply deterministically.
 */
public sealed interface TopicCommand {
  /** The most sealed segments that one command names, so that applying it is a short turn. */
  int MAX_SEGMENTS = 500;

  /** Makes a topic with one range for each placement, unless the count of deletions has risen. */
  @Tag(1)
  record Create(
      TopicName topic,
      TopicId id,
      TopicSettings settings,
      List<Placement> placements,
      long deletions,
      @Nullable String owner)
      implements TopicCommand {

    public Create(
        TopicName topic,
        TopicId id,
        TopicSettings settings,
        List<Placement> placements,
        long deletions) {
      this(topic, id, settings, placements, deletions, null);
    }
  }

  @Tag(2)
  record Alter(TopicName topic, TopicId id, long settingsVersion, TopicSettings settings)
      implements TopicCommand {}

  @Tag(255)
  record ResumeRetention(TopicName topic, TopicId id, long settingsVersion)
      implements TopicCommand {}

  /** Records that these segments, the active ones within the plan's keys, are being sealed. */
  @Tag(3)
  record BeginSeal(TopicName topic, List<SegmentId> segments, SealPlan plan)
      implements TopicCommand {}

  /**
   * Fixes the segments' ends and creates their successors, one for each placement. The first such
   * command to commit wins. A deletion's ends hold only the numbers of names that outlive the
   * topic.
   *
   * @param lowestStart the successors begin here, if that is beyond the ends
   * @param lowestNumber they are numbered from here, if that is beyond the topic's last number
   */
  @Tag(4)
  record FinishSeal(
      TopicName topic,
      List<SegmentId> segments,
      List<CopySummary> ends,
      SealPlan plan,
      List<Placement> placements,
      List<PossibleTail> tails,
      long lowestStart,
      long lowestNumber,
      List<PossibleGap> possibleGaps)
      implements TopicCommand {

    public FinishSeal(
        TopicName topic,
        List<SegmentId> segments,
        List<CopySummary> ends,
        SealPlan plan,
        List<Placement> placements,
        List<PossibleTail> tails,
        long lowestStart,
        long lowestNumber) {
      this(topic, segments, ends, plan, placements, tails, lowestStart, lowestNumber, List.of());
    }
  }

  /** Grants a claim of a name. The {@code incarnation} is used if the name is new or restarts. */
  @Tag(40)
  record Claim(
      TopicId topic, TopicRequest.ClaimName request, long incarnation, boolean gapHasLasted)
      implements TopicCommand {}

  /** These names may have sent up to these numbers. */
  @Tag(48)
  record RaiseFloors(TopicName name, TopicId topic, Map<ProducerId, Long> lastSequences)
      implements TopicCommand {}

  /** {@code ends} says how far the report relies on each segment that was still active. */
  @Tag(41)
  record Mark(TopicRequest.MarkStored request, Map<SegmentId, Long> ends) implements TopicCommand {}

  /** With a {@code successor}, the name restarts if another batch has these numbers. */
  @Tag(43)
  record Note(TopicRequest.NoteBatch request, @Nullable Long successor, boolean checksBudget)
      implements TopicCommand {}

  /** Dates the topics' producers by a reading of the majority's clocks, and expires idle ones. */
  @Tag(42)
  record AgeProducers(MajorityTime now, long uptimeMillis) implements TopicCommand {}

  @Tag(149)
  record SaveUptime(long uptimeMillis) implements TopicCommand {}

  /** Replaces a follower that an active segment's writer has dropped. */
  @Tag(5)
  record ReplaceFollower(SegmentId segment, DiskId out, DiskId in, @Nullable Tenure tenure)
      implements TopicCommand {}

  /** Names these tenures in the placements of those of the segments whose seals have not begun. */
  @Tag(55)
  record AdmitFollowers(List<FollowerTenure> followers) implements TopicCommand {}

  /** Counts these disks' sealed copies in new tenures. */
  @Tag(56)
  record AdmitHolders(List<SealedCopyHolders.Change> changes) implements TopicCommand {}

  /** Records that these segments were sealed by a time that a majority of the clocks agree on. */
  @Tag(6)
  record DateSegments(List<SegmentId> segments, long sealedByMillis, long uptimeMillis)
      implements TopicCommand {}

  /**
   * Drops sealed segments and raises the topic's floor over their records, if it still has these
   * settings, and the number of {@code boundaries} for which that floor was found.
   *
   * @param unread the floor rises over these too, which no replica could search
   */
  @Tag(7)
  record Expire(
      TopicId topic,
      TopicSettings settings,
      List<SegmentId> segments,
      StepFunction floor,
      int boundaries,
      List<SharedFloor> unread)
      implements TopicCommand {}

  /**
   * Raises a sealed segment's start, which leaves so many bytes. The {@code expiry} names no
   * segment, and has the floor over the records before that start.
   */
  @Tag(209)
  record Trim(Expire expiry, SegmentId segment, long start, long bytes) implements TopicCommand {}

  /** Has disks fetch and keep copies of those sealed segments that still exist. */
  @Tag(8)
  record AddReplicas(List<Addition> additions) implements TopicCommand {
    public record Addition(SegmentId segment, DiskId disk) {}
  }

  /** Drops a disk's replica tasks. */
  @Tag(9)
  record ForgetDisk(DiskId disk) implements TopicCommand {}

  /**
   * Ends a task, unless it completed a copy in a tenure that is not admitted. An older build wrote
   * no {@code progress}.
   */
  @Tag(10)
  record FinishReplicaTask(
      DiskId replica, DataRequest.ReplicaTask task, @Nullable DiskProgress progress)
      implements TopicCommand {}

  /** Gives up an orphaned tail, on an operator's word. */
  @Tag(11)
  record DiscardTail(OrphanedTail tail) implements TopicCommand {}

  /**
   * Records the audit's verdicts on a disk's possible tails.
   *
   * @param harmless the copies that have no acknowledged record beyond the sealed end
   * @param orphanedEnds the end of each copy that may have some
   */
  @Tag(22)
  record JudgeTails(DiskId holder, List<SegmentId> harmless, Map<SegmentId, Long> orphanedEnds)
      implements TopicCommand {}

  /** Has a replica fill its copies of these sealed segments again, if it still keeps them. */
  @Tag(12)
  record MarkCopyIncomplete(DiskId replica, List<SegmentId> segments) implements TopicCommand {}

  /**
   * Lets the seal of a segment, which must have begun, end without a majority of its replicas.
   *
   * @param forDeletion whether the loss is accepted only since the topic is to be deleted
   */
  @Tag(13)
  record AllowRevival(TopicName topic, SegmentId segment, boolean forDeletion)
      implements TopicCommand {}

  /** Turns the merge of these segments, which is under way, into a roll of each. */
  @Tag(14)
  record CancelMerge(TopicName topic, List<SegmentId> segments, SealPlan plan)
      implements TopicCommand {}

  /** Shortens these sealed segments to the ends of their longest surviving copies. */
  @Tag(23)
  record CutSegments(TopicId topic, Map<SegmentId, Long> ends) implements TopicCommand {}

  @Tag(218)
  record SkipForGroup(TopicName topic, GroupName group) implements TopicCommand {}

  @Tag(46)
  record Recover(RecoveryStep step) implements TopicCommand {}

  /** Removes a disk from the replicas of these sealed segments. */
  @Tag(20)
  record RemoveReplica(DiskId disk, List<SegmentId> segments) implements TopicCommand {}

  /**
   * Has a disk discard its copies of these sealed segments, where the {@code kept} replicas have
   * complete ones.
   */
  @Tag(21)
  record DiscardSurplus(DiskId disk, List<DiskId> kept, List<SegmentId> segments)
      implements TopicCommand {}
}

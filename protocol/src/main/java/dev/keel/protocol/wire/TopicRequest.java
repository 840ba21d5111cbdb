package dev.keel.protocol.wire;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.common.TopicSettings;
import dev.keel.common.TopicSize;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.KafkaEndpoint;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.LastNamedBatch;
import dev.keel.protocol.segment.LeaderEpoch;
import dev.keel.protocol.segment.NameClaim;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.ProducerHistory;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.RecentBatches;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.SequenceRules;
import dev.keel.protocol.segment.StoredEvidence;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.NameRules;
import dev.keel.protocol.topic.OfflineRange;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.ResolvedStart;
import dev.keel.protocol.topic.Revival;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicActivity;
import dev.keel.protocol.topic.TopicDescription;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request for the leader of a topic's vnode. */
public sealed interface TopicRequest<R> extends VnodeRequest<R> {
  TopicName topic();

  @Override
  default long lastHash() {
    return Ring.hashOf(topic().value());
  }

  /** Asks for a count that rises whenever this name is deleted, which a creation must quote. */
  @Tag(201)
  record CountDeletions(TopicName topic) implements TopicRequest<CountDeletions.Count> {
    public record Count(long deletions) {}
  }

  /**
   * Succeeds too if the topic exists with these very settings. Otherwise it fails with {@code
   * CONFLICT} once the vnode has made more {@code deletions}, so a resend cannot undo one of them.
   */
  @Tag(202)
  record CreateTopic(
      TopicName topic, TopicSettings settings, long deletions, @Nullable String owner)
      implements TopicRequest<TopicDescription> {

    public CreateTopic {
      NameRules.requireOwner(owner);
    }

    public CreateTopic(TopicName topic, TopicSettings settings, long deletions) {
      this(topic, settings, deletions, null);
    }
  }

  /** Fails with {@code CONFLICT} unless the topic's settings are still of this version. */
  @Tag(203)
  record AlterTopic(TopicName topic, TopicId id, long settingsVersion, TopicSettings settings)
      implements TopicRequest<TopicDescription> {}

  /** Confirms the retention that a recovery found, if the settings are still of this version. */
  @Tag(255)
  record ResumeRetention(TopicName topic, TopicId id, long settingsVersion)
      implements TopicRequest<Done> {}

  /** Succeeds too if the topic of this identity is gone already. */
  @Tag(204)
  record DeleteTopic(TopicName topic, TopicId id) implements TopicRequest<Done> {}

  @Tag(205)
  record DescribeTopic(TopicName topic) implements TopicRequest<TopicDescription> {}

  /**
   * Halves a range, and answers once {@code range} is no longer in one piece. Fails with {@code
   * CONFLICT} if it would end a range that was made after {@code layoutVersion}.
   */
  @Tag(206)
  record Split(TopicName topic, TopicId id, long layoutVersion, KeyRange range)
      implements TopicRequest<TopicDescription> {}

  /**
   * Joins the two halves of {@code range}, and answers once it is in one piece. Fails with {@code
   * CONFLICT} if it would end a range that was made after {@code layoutVersion}.
   */
  @Tag(207)
  record Merge(TopicName topic, TopicId id, long layoutVersion, KeyRange range)
      implements TopicRequest<TopicDescription> {}

  /**
   * A writer asks for its segment to be sealed and followed by a new one.
   *
   * @param routine the segment is only large or old, and its writer can go on
   */
  @Tag(208)
  record Roll(TopicName topic, SegmentId segment, boolean routine)
      implements TopicRequest<Done>, BetweenBrokers {

    public Roll(TopicName topic, SegmentId segment) {
      this(topic, segment, false);
    }
  }

  /** A {@link Roll} by which a writer sheds load. {@code to} writes the successor, if it is fit. */
  @Tag(230)
  record MoveWriter(TopicName topic, SegmentId segment, DiskId to)
      implements TopicRequest<Done>, BetweenBrokers {}

  /**
   * A writer has dropped a follower, and asks for a replacement. The reply is the segment's
   * placement, once that no longer includes the dropped follower.
   */
  @Tag(209)
  record ReplaceFollower(TopicName topic, SegmentId segment, DiskId dropped)
      implements TopicRequest<Placement>, BetweenBrokers {}

  /** A writer asks whether its segment may go on. It fails with {@code CONFLICT} if not. */
  @Tag(248)
  record ConfirmActive(TopicName topic, SegmentId segment)
      implements TopicRequest<Done>, BetweenBrokers {}

  /**
   * Asks which segments come next for the keys and positions of {@code from}.
   *
   * @param id the topic that the positions belong to; a producer takes whichever has the name
   * @param suspects active segments whose writers have just failed the caller
   * @param producer the caller, if it is a producer and so needs its history
   * @param group the caller's, if it is a member, and so passes what was skipped for its group
   * @param leaderEpoch if set, the request fails with {@code CONFLICT} once that has ended
   */
  @Tag(210)
  record Locate(
      TopicName topic,
      @Nullable TopicId id,
      StepFunction from,
      List<SegmentId> suspects,
      @Nullable ProducerId producer,
      @Nullable GroupName group,
      @Nullable LeaderEpoch leaderEpoch)
      implements TopicRequest<Locate.Locations> {
    /** Suspects are only hints, and each is sought among the topic's ranges. */
    public Locate {
      suspects =
          suspects.size() <= TopicSettings.MAX_RANGES
              ? suspects
              : List.copyOf(suspects.subList(0, TopicSettings.MAX_RANGES));
    }

    /** A reader's look-up. */
    public Locate(
        TopicName topic, @Nullable TopicId id, StepFunction from, List<SegmentId> suspects) {
      this(topic, id, from, suspects, null, null, null);
    }

    /** A producer's look-up. */
    public Locate(
        TopicName topic,
        @Nullable TopicId id,
        StepFunction from,
        List<SegmentId> suspects,
        @Nullable ProducerId producer) {
      this(topic, id, from, suspects, producer, null, null);
    }

    /**
     * Keys whose writer is still being replaced are left out. There is at least one location,
     * unless a range is offline.
     *
     * @param successors the active segments that directly follow a sealed one, which spares another
     *     look-up
     * @param history what the segments before these hold of the producer
     */
    public record Locations(
        List<SegmentLocation> locations,
        Map<SegmentId, List<SegmentLocation>> successors,
        ProducerHistory history) {}
  }

  /** Gives the id that a {@link ClaimName} quotes. */
  @Tag(262)
  record IdentifyTopic(TopicName topic) implements TopicRequest<IdentifyTopic.Identity> {
    public record Identity(TopicId id) {}
  }

  /**
   * A named producer begins to send. It fails with {@code CONFLICT} if {@code first} is below the
   * name's floor, or if there is no room for a new name.
   *
   * @param first the number of its first record
   * @param owner whose share a new name takes, as in a {@link GroupRequest.Join}
   */
  @Tag(260)
  record ClaimName(
      TopicName topic, ProducerId name, long first, SequenceRules rules, @Nullable String owner)
      implements TopicRequest<NameClaim> {

    public ClaimName {
      NameRules.requireOwner(owner);
    }

    public ClaimName(TopicName topic, ProducerId name, long first, SequenceRules rules) {
      this(topic, name, first, rules, null);
    }
  }

  /**
   * All of a named producer's records, from the first that it claimed, are stored {@code below} a
   * number. It fails with {@code CONFLICT} unless the name's claim still {@link
   * NameClaim#continues} this one, and the topic bears out the {@code evidence}.
   */
  @Tag(261)
  record MarkStored(
      TopicName topic,
      ProducerId name,
      NameClaim claim,
      long below,
      @Nullable StoredEvidence evidence)
      implements TopicRequest<Done> {

    public MarkStored(TopicName topic, ProducerId name, NameClaim claim, long below) {
      this(topic, name, claim, below, null);
    }
  }

  /**
   * A Kafka listener is about to store this batch, or only asks. It fails with {@code CONFLICT}
   * below the name's floor, and with {@code BAD_REQUEST} if the name is not known in this
   * incarnation. It fails too if other records may have had these numbers. Only one that asks is
   * told the notes.
   */
  @Tag(263)
  record NoteBatch(
      TopicName topic, ProducerId name, RecentBatches.@Nullable Noted batch, long incarnation)
      implements TopicRequest<RecentBatches> {}

  /**
   * Begins a {@link LeaderEpoch} for the Kafka listener {@code candidate}, if the condition holds.
   *
   * @param owner whose share a new name takes
   */
  @Tag(265)
  record ElectListener(
      TopicName topic, ProducerId name, int candidate, Condition condition, @Nullable String owner)
      implements TopicRequest<ElectListener.Elected> {
    /** What the name must have, for the candidate to win. */
    public enum Condition {
      @Tag(0)
      NO_LEADER,
      /** One that has stopped, or has been silent for too long to be merely paused. */
      @Tag(1)
      FAILED_LEADER,
      /** One that has failed, or is suspected. */
      @Tag(2)
      UNFIT_LEADER,
      @Tag(3)
      OTHER_LEADER
    }

    /** The present epoch, if there is one, whether or not the candidate has won. */
    public record Elected(@Nullable LeaderEpoch epoch) {}

    public ElectListener {
      NameRules.requireOwner(owner);
      if (candidate >>> KafkaEndpoint.NODE_ID_BITS != 0) {
        throw KeelException.refused(ErrorCode.BAD_REQUEST, "The candidate is no listener's id.");
      }
    }
  }

  @Tag(211)
  record Resolve(TopicName topic, StartPosition start) implements TopicRequest<ResolvedStart> {}

  /** Moves positions over the records that retention has deleted, or an operator has given up. */
  @Tag(270)
  record SkipMissing(TopicName topic, StepFunction from) implements TopicRequest<ResolvedStart> {}

  /** From its answer on, the group's members pass all that is missing now, and are not told. */
  @Tag(271)
  record SkipForGroup(TopicName topic, GroupName group) implements TopicRequest<Done> {}

  /** With a {@code group}, what an operator has skipped for it does not stop the cursor. */
  @Tag(212)
  record MeasureLag(TopicName topic, TopicId id, StepFunction from, @Nullable GroupName group)
      implements TopicRequest<Lag> {
    public MeasureLag(TopicName topic, TopicId id, StepFunction from) {
      this(topic, id, from, null);
    }

    /** A group reads a topic that has been made again from its beginning. */
    public StepFunction fromIn(TopicId current) {
      return current.equals(id) ? from : StepFunction.ZERO;
    }
  }

  /** Unlike a description, this asks a replica of every active segment. */
  @Tag(251)
  record MeasureSize(TopicName topic) implements TopicRequest<TopicSize> {}

  /** Counts the records of the last {@code windowMillis}, by segment and time. */
  @Tag(250)
  record MeasureActivity(TopicName topic, long windowMillis)
      implements TopicRequest<TopicActivity> {}

  /**
   * Fails with {@code INVALID_CURSOR} if a position lies beyond the acknowledged records.
   *
   * @param signedEnds in the order of their keys. They stand in for the writer of an offline range
   */
  @Tag(213)
  record CheckAcknowledged(
      TopicName topic, TopicId id, StepFunction positions, List<SignedEnd> signedEnds)
      implements TopicRequest<Done> {

    public CheckAcknowledged(TopicName topic, TopicId id, StepFunction positions) {
      this(topic, id, positions, List.of());
    }
  }

  /** Reads some of an orphaned tail, in whole batches: none, if it is damaged at {@code from}. */
  @Tag(214)
  record ReadOrphans(OrphanedTail tail, long from)
      implements TopicRequest<DataRequest.ReadCopy.Batches> {
    @Override
    public TopicName topic() {
      return tail.topic();
    }
  }

  /**
   * Reads on through a topic, for the batches of some producers that may hold records of an
   * orphaned tail again, and for all that were republished.
   *
   * @param lastSequences the number of each {@link Batch#sender}'s last record in the tail
   * @param untilMillis those producers' batches with a later timestamp are left out
   * @param tail the tail's segment, if the search began at the tail's position. It is refused if
   *     that position may lie beyond the resends
   */
  @Tag(290)
  record FindResent(
      TopicName topic,
      TopicId id,
      Map<ProducerId, Long> lastSequences,
      StepFunction from,
      long untilMillis,
      @Nullable SegmentId tail)
      implements TopicRequest<FindResent.Page> {
    /**
     * One step of the search.
     *
     * @param next where to go on; empty at the end
     * @param timestampMillis that of the first batch that was read, or {@link Long#MAX_VALUE}
     * @param passedExpired whether retention has deleted records that this step should have read
     *     first
     */
    public record Page(
        List<Batch> batches, StepFunction next, long timestampMillis, boolean passedExpired) {}
  }

  /**
   * From its answer on, no named producer's resend of a record of this tail is stored.
   *
   * @param batches the last of each name in the tail
   */
  @Tag(291)
  record FenceResends(
      OrphanedTail tail, List<LastNamedBatch> batches, long firstHashOfKeys, long lastHashOfKeys)
      implements TopicRequest<Done> {
    @Override
    public TopicName topic() {
      return tail.topic();
    }
  }

  @Tag(218)
  record ListOrphans(TopicName topic) implements TopicRequest<ListOrphans.Tails> {
    public record Tails(List<OrphanedTail> tails) {}
  }

  /** Succeeds too if the tail is gone already. */
  @Tag(215)
  record DiscardOrphans(OrphanedTail tail) implements TopicRequest<Done> {
    @Override
    public TopicName topic() {
      return tail.topic();
    }
  }

  /** A coordinator asks for the layout, and says how many of a group share it, and if they lag. */
  @Tag(216)
  record GetLayout(TopicName topic, int members, boolean lagging)
      implements TopicRequest<TopicLayout>, BetweenBrokers {}

  /**
   * Ends these segments where their surviving copies end. It is refused if there is none to end, or
   * if one is active and not offline.
   */
  @Tag(217)
  record Revive(TopicName topic, TopicId id, List<OfflineRange> ranges)
      implements TopicRequest<Revival> {}
}

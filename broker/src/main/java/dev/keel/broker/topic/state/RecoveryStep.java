package dev.keel.broker.topic.state;

import dev.keel.common.TopicSettings;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.segment.Placement;
import dev.keel.protocol.segment.Predecessor;
import dev.keel.protocol.segment.ProducerId;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.PossibleGap;
import dev.keel.protocol.topic.TopicName;
import java.util.List;
import java.util.Map;

/** One step in rebuilding a topic from its copies. A new leader may take any of them again. */
public sealed interface RecoveryStep {
  TopicId topic();

  /** The topic had been deleted. The {@code holders} still have copies. */
  @Tag(1)
  record Drop(TopicId topic, List<DiskId> holders) implements RecoveryStep {}

  /** A later topic has its name, but nothing shows that this one was deleted. Its copies stay. */
  @Tag(5)
  record Displace(TopicId topic) implements RecoveryStep {}

  /** Makes the topic if it is not known, and gives it the latest settings that were found. */
  @Tag(2)
  record Declare(TopicId topic, TopicName name, TopicSettings settings) implements RecoveryStep {}

  /** The findings are in the order of their segments' seals. */
  @Tag(3)
  record Adopt(TopicId topic, List<Finding> findings) implements RecoveryStep {}

  /** Replaces all the active segments, one for each range and placement. */
  @Tag(4)
  record Reopen(
      TopicId topic,
      List<KeyRange> ranges,
      List<Placement> placements,
      long start,
      long notBeforeMillis,
      List<Predecessor> predecessors,
      List<PossibleGap> possibleGaps)
      implements RecoveryStep {}

  /** What the copies show of one segment. */
  sealed interface Finding {
    /**
     * A sealed segment that was not known, or had another end.
     *
     * @param unfinished the replicas whose copies are yet to be completed
     * @param lastSequences empty if they are not known
     * @param unknownNames the last numbers of the names in it that the topic lacks
     */
    @Tag(1)
    record Sealed(
        SealedSegment segment,
        List<DiskId> unfinished,
        Map<ProducerId, Long> lastSequences,
        Map<ProducerId, Long> unknownNames)
        implements Finding {}

    /** It was known with records, but the seal that was committed found none. */
    @Tag(2)
    record Empty(SegmentId segment) implements Finding {}

    /**
     * A known segment has whole copies on disks that it does not name, or none on some that it
     * does.
     */
    @Tag(3)
    record Moved(SegmentId segment, List<DiskId> unlisted, List<DiskId> lacking)
        implements Finding {}

    /** No replica of a known segment reaches beyond {@code end}. */
    @Tag(4)
    record Cut(SegmentId segment, long end) implements Finding {}

    @Tag(5)
    record Missing(Gap gap) implements Finding {}

    /** Retention had deleted it, and all before it. */
    @Tag(6)
    record Expired(Predecessor segment) implements Finding {}

    /** Retention had deleted its records before {@code start}, and all before it. */
    @Tag(8)
    record Trimmed(SegmentId segment, long start) implements Finding {}

    @Tag(7)
    record Tail(PossibleTail tail) implements Finding {}
  }
}

package dev.keel.broker.topic.state;

import dev.keel.broker.topic.producers.ProducerTable;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.PossibleGap;
import dev.keel.protocol.topic.SharedFloor;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import java.util.List;

/**
 * One item in a snapshot of a vnode's topics. A topic's items follow its header, and do not repeat
 * its name: a full disk has space only for snapshots that are not much larger than their Raft logs.
 */
public sealed interface TopicSnapshotItem {
  @Tag(1)
  record Counters(long layoutVersion, DeletedTopics deleted, long floor)
      implements TopicSnapshotItem {}

  @Tag(149)
  record Clock(VnodeClock clock) implements TopicSnapshotItem {}

  @Tag(2)
  record TopicHeader(
      TopicName name,
      TopicId id,
      TopicSettings settings,
      long settingsVersion,
      long layoutVersion,
      long nextNumber,
      StepFunction floor,
      List<Long> boundaries,
      long splits,
      List<SharedFloor> sharedFloors,
      Term term)
      implements TopicSnapshotItem {}

  @Tag(3)
  record Active(ActiveRange range) implements TopicSnapshotItem {}

  @Tag(21)
  record ProducersOfDeleted(TopicName topic, ProducerTable.Saved table)
      implements TopicSnapshotItem {}

  @Tag(20)
  record Producers(ProducerTable.Saved table) implements TopicSnapshotItem {}

  @Tag(5)
  record Tail(PossibleTail tail) implements TopicSnapshotItem {}

  @Tag(9)
  record Lost(Gap gap) implements TopicSnapshotItem {}

  @Tag(171)
  record PossiblyLost(PossibleGap gap) implements TopicSnapshotItem {}

  /** It follows the topic's gaps, since adding one ends every skip. */
  @Tag(218)
  record GroupSkip(GroupName group, StepFunction floor) implements TopicSnapshotItem {}

  @Tag(236)
  record FloorWithoutGaps(Floor floor) implements TopicSnapshotItem {}

  @Tag(150)
  record InexactFloor(Floor floor) implements TopicSnapshotItem {}

  @Tag(30)
  record Skipped(SkippedPositions.Skip skip) implements TopicSnapshotItem {}

  @Tag(180)
  record Unnumbered(SkippedSegmentNumbers.Skip skip) implements TopicSnapshotItem {}

  @Tag(10)
  record MustBeDeleted() implements TopicSnapshotItem {}

  @Tag(255)
  record RetentionPaused() implements TopicSnapshotItem {}

  /** The owner of the access token that made the topic. */
  @Tag(35)
  record Owned(String owner) implements TopicSnapshotItem {}

  @Tag(55)
  record CopyHolder(DiskId disk, SealedCopyHolders.Holder holder) implements TopicSnapshotItem {}

  /** See {@link Topic#mayHaveLostSuccessorsOf}. */
  @Tag(56)
  record InDoubtBelow(long number) implements TopicSnapshotItem {}

  @Tag(6)
  record PendingTask(DiskId replica, DataRequest.ReplicaTask task) implements TopicSnapshotItem {}

  /** A {@link SegmentPage}. Its bytes are the same object in every snapshot, until it is edited. */
  @Tag(7)
  record SealedPage(Bytes page) implements TopicSnapshotItem {}

  /** The sealed segments that follow the topic's last page, packed likewise. */
  @Tag(8)
  record RecentlySealed(Bytes page) implements TopicSnapshotItem {}
}

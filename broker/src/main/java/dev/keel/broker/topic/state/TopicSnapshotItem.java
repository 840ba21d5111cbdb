package dev.keel.broker.topic.state;

import dev.keel.broker.topic.producers.ProducerTable;
import dev.keel.common.Bytes;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.PossibleGap;
import dev.keel.protocol.topic.SharedFloor;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import java.util.List;

/** One item in a snapshot of a vnode's topics. Ranges and segments follow their topic's header. */
public sealed interface TopicSnapshotItem {
  @Tag(1)
  record Counters(long layoutVersion, long deletions, long floor) implements TopicSnapshotItem {}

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
      List<SharedFloor> sharedFloors)
      implements TopicSnapshotItem {}

  @Tag(3)
  record Active(TopicName topic, ActiveRange range) implements TopicSnapshotItem {}

  @Tag(21)
  record ProducersOfDeleted(TopicName topic, ProducerTable.Saved table)
      implements TopicSnapshotItem {}

  @Tag(20)
  record Producers(TopicName topic, ProducerTable.Saved table) implements TopicSnapshotItem {}

  @Tag(5)
  record Tail(PossibleTail tail) implements TopicSnapshotItem {}

  @Tag(9)
  record Lost(TopicName topic, Gap gap) implements TopicSnapshotItem {}

  @Tag(171)
  record PossiblyLost(TopicName topic, PossibleGap gap) implements TopicSnapshotItem {}

  /** It follows the topic's gaps, since adding one ends every skip. */
  @Tag(218)
  record GroupSkip(TopicName topic, GroupName group, StepFunction floor)
      implements TopicSnapshotItem {}

  @Tag(236)
  record FloorWithoutGaps(TopicName topic, Floor floor) implements TopicSnapshotItem {}

  @Tag(150)
  record InexactFloor(TopicName topic, Floor floor) implements TopicSnapshotItem {}

  @Tag(30)
  record Skipped(TopicName topic, SkippedPositions.Skip skip) implements TopicSnapshotItem {}

  @Tag(180)
  record Unnumbered(TopicName topic, SkippedSegmentNumbers.Skip skip)
      implements TopicSnapshotItem {}

  @Tag(10)
  record MustBeDeleted(TopicName topic) implements TopicSnapshotItem {}

  /** The owner of the access token that made the topic. */
  @Tag(35)
  record Owned(TopicName topic, String owner) implements TopicSnapshotItem {}

  @Tag(6)
  record PendingTask(DiskId replica, DataRequest.ReplicaTask task) implements TopicSnapshotItem {}

  /** A {@link SegmentPage}. Its bytes are the same object in every snapshot, until it is edited. */
  @Tag(7)
  record SealedPage(TopicName topic, Bytes page) implements TopicSnapshotItem {}

  /** The sealed segments that follow the topic's last page, packed likewise. */
  @Tag(8)
  record RecentlySealed(TopicName topic, Bytes page) implements TopicSnapshotItem {}
}

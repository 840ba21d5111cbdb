package dev.keel.broker.topic.state;

import dev.keel.common.TopicSettings;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.DataRequest;
import java.util.List;

/** One item in a snapshot of a vnode's topics. Ranges and segments follow their topic's header. */
public sealed interface TopicSnapshotItem {
  @Tag(1)
  record Counters(long layoutVersion, long deletions) implements TopicSnapshotItem {}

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
      long splits)
      implements TopicSnapshotItem {}

  @Tag(3)
  record Active(TopicName topic, ActiveRange range) implements TopicSnapshotItem {}

  @Tag(4)
  record Sealed(TopicName topic, SealedSegment segment) implements TopicSnapshotItem {}

  @Tag(5)
  record Orphaned(OrphanedTail tail) implements TopicSnapshotItem {}

  @Tag(6)
  record PendingTask(DiskId replica, DataRequest.ReplicaTask task) implements TopicSnapshotItem {}
}

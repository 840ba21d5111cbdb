package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.codec.Tag;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.topic.TopicSettings;
import dev.keel.protocol.wire.DataRequest;
import java.util.List;

/** One item in a snapshot of a vnode's topics. Ranges and segments follow their topic's head. */
public sealed interface SavedTopics {
  @Tag(1)
  record Clock(long layoutVersion, long deletions) implements SavedTopics {}

  @Tag(2)
  record Head(
      TopicName name,
      TopicId id,
      TopicSettings settings,
      long settingsVersion,
      long layoutVersion,
      long nextNumber,
      Steps floor,
      List<Long> boundaries,
      long splits)
      implements SavedTopics {}

  @Tag(3)
  record Active(TopicName topic, Range range) implements SavedTopics {}

  @Tag(4)
  record Sealed(TopicName topic, SealedSegment segment) implements SavedTopics {}

  @Tag(5)
  record Orphaned(OrphanedTail tail) implements SavedTopics {}

  @Tag(6)
  record Owed(DiskId replica, DataRequest.Chore chore) implements SavedTopics {}
}

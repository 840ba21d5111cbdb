package dev.keel.broker.topic.state;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.topic.TopicSettings;
import dev.keel.protocol.wire.DataRequest;
import java.util.List;

/** One item in a snapshot of a vnode's topics. Ranges and segments follow their topic's head. */
public sealed interface SavedTopics {
  record Clock(long layoutVersion, long deletions) implements SavedTopics {}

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

  record Active(TopicName topic, Range range) implements SavedTopics {}

  record Sealed(TopicName topic, SealedSegment segment) implements SavedTopics {}

  record Orphaned(OrphanedTail tail) implements SavedTopics {}

  record Owed(DiskId replica, DataRequest.Chore chore) implements SavedTopics {}
}

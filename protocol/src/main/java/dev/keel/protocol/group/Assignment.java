package dev.keel.protocol.group;

import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import java.util.List;

/**
 * A member's fencing token and the keys that it owns in each topic, as the coordinator reports
 * them.
 */
public record Assignment(
    MemberId member, FencingToken token, List<Assignment.TopicAssignment> topics) {
  /** The member's keys in one topic, and the group's committed positions for them. */
  public record TopicAssignment(TopicId topic, OwnedKeys ownedKeys, StepFunction committed) {}

  /** Whether the member should commit and release. */
  public boolean isRevoking() {
    return topics.stream().anyMatch(share -> !share.ownedKeys().revoking().isEmpty());
  }
}

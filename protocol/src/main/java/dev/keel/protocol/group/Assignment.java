package dev.keel.protocol.group;

import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import java.util.List;

/** What the coordinator tells a member: its token, and its share of each topic. */
public record Assignment(
    MemberId member, FencingToken token, List<Assignment.TopicAssignment> topics) {
  /** A holding, and the group's committed positions for its keys. */
  public record TopicAssignment(TopicId topic, OwnedKeys ownedKeys, StepFunction committed) {}

  /** Whether the member should commit and release. */
  public boolean isRevoking() {
    return topics.stream().anyMatch(share -> !share.ownedKeys().revoking().isEmpty());
  }
}

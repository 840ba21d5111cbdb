package dev.keel.protocol.group;

import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import java.util.List;

/** What the coordinator tells a member: its token, and its share of each topic. */
public record Assignment(MemberId member, FencingToken token, List<Assignment.Share> shares) {
  /** A holding, and the group's committed positions for its keys. */
  public record Share(TopicId topic, OwnedKeys holding, StepFunction committed) {}

  /** Whether the member should commit and release. */
  public boolean isRevoking() {
    return shares.stream().anyMatch(share -> !share.holding().revoking().isEmpty());
  }
}

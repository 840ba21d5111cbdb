package dev.keel.broker.group.state;

import dev.keel.protocol.Tag;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import java.util.List;

/** The Raft commands that change a vnode's groups. */
public sealed interface GroupCommand {
  /**
   * Makes one generation of the changes, and of the releases that have been committed since the
   * last. A change that no longer applies is left out.
   */
  @Tag(1)
  record Rebalance(GroupName group, List<GroupChange> changes) implements GroupCommand {}

  @Tag(2)
  record CommitCursor(
      GroupName group, MemberId member, FencingToken token, DecodedCursor cursor, boolean release)
      implements GroupCommand {}

  @Tag(3)
  record RecordMissedHeartbeat(MissedHeartbeatRecord change) implements GroupCommand {}

  @Tag(4)
  record Delete(GroupName group, Generation generation) implements GroupCommand {}

  /** Sets the {@link GroupBudget}, which the coordinator takes from the size of its own heap. */
  @Tag(5)
  record SetBudget(long bytes) implements GroupCommand {}
}

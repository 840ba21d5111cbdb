package dev.keel.broker.group.state;

import dev.keel.protocol.Tag;
import dev.keel.protocol.group.Generation;

/** One item in a snapshot of a vnode's groups. */
public sealed interface GroupSnapshotItem {
  @Tag(1)
  record Counters(Generation highestDeleted) implements GroupSnapshotItem {}

  @Tag(2)
  record GroupEntry(Group group) implements GroupSnapshotItem {}

  @Tag(3)
  record MissedHeartbeat(MissedHeartbeatRecord change) implements GroupSnapshotItem {}

  @Tag(4)
  record Budget(long bytes) implements GroupSnapshotItem {}
}

package dev.keel.broker.group.state;

import dev.keel.protocol.Tag;
import dev.keel.protocol.group.MemberRef;

/** A change to the {@link MissedHeartbeatTable}, in the log or in a snapshot. */
public sealed interface MissedHeartbeatRecord {
  /** Advances the tick count, for all of a vnode's overdue members at once. */
  @Tag(1)
  record Tick(long count) implements MissedHeartbeatRecord {}

  sealed interface OfMember extends MissedHeartbeatRecord {
    MemberRef memberRef();
  }

  @Tag(2)
  record Overdue(MemberRef memberRef, long heardTick) implements OfMember {}

  @Tag(3)
  record Heard(MemberRef memberRef) implements OfMember {}

  @Tag(4)
  record Periodic(MemberRef memberRef) implements OfMember {}
}

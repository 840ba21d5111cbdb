package dev.keel.broker.group.state;

import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.Token;
import java.util.List;

/** The changes to a vnode's groups. */
public sealed interface GroupCommand {
  GroupName group();

  /**
   * Makes one generation of the changes, and of the releases that have been committed since the
   * last. A change that no longer applies is left out.
   */
  record Rebalance(GroupName group, List<GroupChange> changes) implements GroupCommand {}

  record Advance(GroupName group, MemberId member, Token token, Cursor cursor, boolean release)
      implements GroupCommand {}

  /**
   * For how many of a leader's ticks a member has not been heard, at least; or 0, if it is back.
   */
  record NoteSilence(GroupName group, MemberId member, int ticks) implements GroupCommand {}

  record Dissolve(GroupName group, Generation generation) implements GroupCommand {}
}

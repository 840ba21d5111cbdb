package dev.keel.broker.group.state;

import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.Token;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.topic.Layout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes to a vnode's groups. */
public sealed interface GroupCommand {
  GroupName group();

  record Admit(GroupName group, long nonce, List<Subscription> topics) implements GroupCommand {
    /** {@code start} is left out if the leader found the group to be reading the topic already. */
    public record Subscription(Layout layout, @Nullable Steps start) {}
  }

  record Advance(GroupName group, MemberId member, Token token, Cursor cursor, boolean release)
      implements GroupCommand {}

  /** For a member that has left or timed out. */
  record Remove(GroupName group, MemberId member) implements GroupCommand {}

  /**
   * For how many of a leader's ticks a member has not been heard, at least; or 0, if it is back.
   */
  record NoteSilence(GroupName group, MemberId member, int ticks) implements GroupCommand {}

  record Relayout(GroupName group, Layout layout) implements GroupCommand {}

  record Dissolve(GroupName group, Generation generation) implements GroupCommand {}
}

package dev.keel.broker.vnode;

import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.Tag;

/** One command in a vnode's Raft log. */
sealed interface VnodeCommand {
  @Tag(1)
  record ForTopics(TopicCommand command) implements VnodeCommand {}

  @Tag(2)
  record ForGroups(GroupCommand command) implements VnodeCommand {}
}

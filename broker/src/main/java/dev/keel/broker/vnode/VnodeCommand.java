package dev.keel.broker.vnode;

import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.topic.state.TopicCommand;

/** One command in a vnode's log. */
sealed interface VnodeCommand {
  record ForTopics(TopicCommand command) implements VnodeCommand {}

  record ForGroups(GroupCommand command) implements VnodeCommand {}
}

package dev.keel.broker.vnode;

import dev.keel.broker.group.state.GroupCommand;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.raft.core.Admission;
import java.util.List;

/** One command in a vnode's Raft log. An {@code arcVersion} says which arc its proposer served. */
public sealed interface VnodeCommand {
  @Tag(1)
  record ForTopics(TopicCommand command, int arcVersion) implements VnodeCommand {}

  @Tag(2)
  record ForGroups(GroupCommand command, int arcVersion) implements VnodeCommand {}

  /**
   * Narrows the arc, and hands the rest over to a child that is in this committed map.
   *
   * @param admissions the tenures that count in the child from its start
   */
  @Tag(3)
  record Split(ClusterMap map, VnodeId child, List<Admission> admissions) implements VnodeCommand {}

  /** Drops the state that was handed over to a child, whose split is complete. */
  @Tag(4)
  record DropHandover(VnodeId child) implements VnodeCommand {}

  /**
   * Follows a survivor's whole log. It skips every counter to {@code floor}, and drops all members,
   * and the names beyond the arc that the ring now gives the vnode.
   */
  @Tag(43)
  record BeginRecovery(long floor, long lastHash) implements VnodeCommand {}

  /** Every topic has been rebuilt from its copies, so the vnode may serve again. */
  @Tag(44)
  record EndRecovery() implements VnodeCommand {}

  /**
   * The first command after the terms have jumped, and so entries may have been lost. It skips
   * every counter beyond those that they can have used.
   */
  @Tag(45)
  record SkipCounters() implements VnodeCommand {}
}

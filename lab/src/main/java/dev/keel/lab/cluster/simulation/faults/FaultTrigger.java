package dev.keel.lab.cluster.simulation.faults;

import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.raft.core.RaftRpc;
import java.util.function.Predicate;

/**
 * A step of the protocol at which a fault is worth injecting, recognized by a message being sent.
 */
public enum FaultTrigger {
  PRODUCE_ACKNOWLEDGED(seen -> seen.answers(DataRequest.Produce.class)),
  REPLICATING(seen -> seen.concerns(DataRequest.Replicate.class)),
  OPENING(seen -> seen.concerns(DataRequest.Open.class)),
  WRITER_STOPPING(seen -> seen.concerns(DataRequest.Stop.class)),
  FENCING(seen -> seen.asks(DataRequest.Fence.class)),
  WRITER_WARNED(seen -> seen.concerns(Notice.Fenced.class)),
  FENCE_ANSWERED(seen -> seen.answers(DataRequest.Fence.class)),
  COPYING(
      seen ->
          seen.concerns(DataRequest.FillCopy.class) || seen.concerns(DataRequest.ReadCopy.class)),
  SUBSTITUTING(
      seen ->
          seen.concerns(DataRequest.DropFollower.class)
              || seen.concerns(TopicRequest.ReplaceFollower.class)),
  SETTLING(seen -> seen.concerns(DataRequest.ReplicaTask.class)),
  DELIVERING(seen -> seen.subject() instanceof Notice.Deliver sent && !sent.runs().isEmpty()),
  CONFIRMING(seen -> seen.concerns(VnodeRequest.ConfirmFetches.class)),
  COMMITTING(seen -> seen.concerns(GroupRequest.Commit.class)),
  CHANGING_MEMBERS(
      seen -> seen.concerns(GroupRequest.Join.class) || seen.concerns(GroupRequest.Leave.class)),
  VOTING(
      seen ->
          seen.subject() instanceof RaftRpc.RequestVote || seen.subject() instanceof RaftRpc.Vote),
  VNODE_SPLIT_ORDERED(VnodeSplitStep.ORDERED),
  VNODE_SPLIT_PROPOSED(VnodeSplitStep.PROPOSED),
  VNODE_CHILD_ELECTING(VnodeSplitStep.CHILD_ELECTING),
  VNODE_CHILD_LEADING(VnodeSplitStep.CHILD_LEADING),
  VNODE_SPLIT_COMPLETED(VnodeSplitStep.COMPLETED),
  /** Any kind of message that is new to the run. So nothing that is rare goes untried. */
  NOVELTY(seen -> seen.timesBefore() < 2);

  @SuppressWarnings("ImmutableEnumChecker") // These lambdas hold no state.
  private final Predicate<ObservedMessage> matcher;

  private final boolean needsVnodeSplit;

  FaultTrigger(Predicate<ObservedMessage> matcher) {
    this.matcher = matcher;
    this.needsVnodeSplit = false;
  }

  FaultTrigger(VnodeSplitStep step) {
    this.matcher = seen -> step.equals(seen.subject());
    this.needsVnodeSplit = true;
  }

  boolean needsVnodeSplit() {
    return needsVnodeSplit;
  }

  boolean isAt(ObservedMessage seen) {
    return matcher.test(seen);
  }
}

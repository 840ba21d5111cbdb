package dev.keel.lab.cluster.simulation.faults;

import dev.keel.broker.raft.message.RaftEnvelope;
import dev.keel.broker.vnode.VnodeCommand;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.raft.core.RaftEntryPayload;
import dev.keel.raft.core.RaftRpc;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A step of a vnode's split that shows on the network. */
public enum VnodeSplitStep {
  /** A broker pulls a map, after a split has been asked for. */
  ORDERED,
  /** The parent's leader replicates the split's entry. */
  PROPOSED,
  CHILD_ELECTING,
  /** The child's leader replicates its first entry. */
  CHILD_LEADING,
  /** The parent's leader has seen the split complete, and drops the child's first state. */
  COMPLETED;

  /** Recognizes the steps in a cluster's frames. */
  public static final class Detector {
    private static final Codec<VnodeCommand> COMMANDS = Codec.of(VnodeCommand.class);

    private final Set<VnodeId> children = new HashSet<>();
    private boolean requested;

    public Optional<VnodeSplitStep> stepOf(Frame frame) {
      if (frame instanceof Notice.Raft(var group, var message, var era)
          && !group.equals(VnodeId.ROOT)) {
        return stepOf(group, RaftEnvelope.CODEC.decode(message).message());
      }
      if (frame instanceof Frame.Call call) {
        requested |= call.request() instanceof Request.SplitVnode;
        if (requested && call.request() instanceof ClusterRequest.PullMap) {
          return Optional.of(ORDERED);
        }
      }
      return Optional.empty();
    }

    private Optional<VnodeSplitStep> stepOf(VnodeId group, RaftRpc message) {
      boolean child = children.contains(group);
      return switch (message) {
        case RaftRpc.RequestVote vote when child && vote.lastIndex() == 1 ->
            Optional.of(CHILD_ELECTING);
        case RaftRpc.AppendEntries append when child && append.previousIndex() == 1 ->
            Optional.of(CHILD_LEADING);
        case RaftRpc.AppendEntries append ->
            append.entries().stream()
                .flatMap(
                    entry ->
                        entry.payload() instanceof RaftEntryPayload.Commands commands
                            ? commands.encoded().stream()
                            : Stream.empty())
                .flatMap(command -> stepOf(COMMANDS.decode(command)).stream())
                .findFirst();
        default -> Optional.empty();
      };
    }

    private Optional<VnodeSplitStep> stepOf(VnodeCommand command) {
      if (command instanceof VnodeCommand.Split split) {
        requested = false;
        children.add(split.child());
        return Optional.of(PROPOSED);
      }
      return command instanceof VnodeCommand.DropHandover
          ? Optional.of(COMPLETED)
          : Optional.empty();
    }
  }
}

package dev.keel.broker.raft.log;

import dev.keel.broker.raft.api.Leadership;
import dev.keel.common.Bytes;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.Term;
import io.microraft.MembershipChangeMode;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import java.util.List;

/** The payload of one Raft log entry: commands, a move to carry out, or a membership change. */
public sealed interface RaftEntryPayload {
  static RaftEntryPayload of(LogEntry entry) {
    return entry.getOperation() instanceof UpdateRaftGroupMembersOp change
        ? new MembershipChange(
            RaftConfiguration.of(
                entry.getIndex(),
                change.getMembers(),
                change.getVotingMembers(),
                change.getVoterChange()),
            ReplicaEndpoint.incarnationOf(change.getEndpoint()))
        : (RaftEntryPayload) entry.getOperation();
  }

  /**
   * What MicroRaft keeps in its log. It shares no memory with the frame or file that this is from.
   */
  Object forLog();

  /**
   * For the group's state machine.
   *
   * @param term that of the {@link Leadership} which proposed them
   */
  @Tag(1)
  record Commands(Term term, List<Bytes> encoded) implements RaftEntryPayload {
    /** The entry with which each term begins. */
    public static final Commands NONE = new Commands(Term.NONE, List.of());

    @Override
    public long bytes() {
      long bytes = 0;
      for (Bytes command : encoded) {
        bytes += command.length();
      }
      return bytes;
    }

    @Override
    public Object forLog() {
      return new Commands(term, new PackedCommands(encoded));
    }
  }

  /** Tells this and every later leader which move to carry out. */
  @Tag(2)
  record MoveIntent(ReplicaMove move) implements RaftEntryPayload {
    @Override
    public Object forLog() {
      return this;
    }
  }

  /**
   * Changes the configuration. MicroRaft applies it itself.
   *
   * @param subject a replica that it adds, promotes or removes
   */
  @Tag(3)
  record MembershipChange(RaftConfiguration after, ReplicaIncarnation subject)
      implements RaftEntryPayload {
    @Override
    public Object forLog() {
      RaftGroupMembersView view = after.view();
      return MicroRaftModels.FACTORY
          .createUpdateRaftGroupMembersOpBuilder()
          .setMembers(view.getMembers())
          .setVotingMembers(view.getVotingMembers())
          .setVoterChange(view.getVoterChange())
          .setEndpoint(new ReplicaEndpoint(subject))
          .setMode(mode())
          .build();
    }

    private MembershipChangeMode mode() {
      if (after.voters().contains(subject)) {
        return MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
      }
      return after.learners().contains(subject)
          ? MembershipChangeMode.ADD_LEARNER
          : MembershipChangeMode.REMOVE_MEMBER;
    }
  }

  /** The size of its commands. */
  default long bytes() {
    return 0;
  }
}

package dev.keel.raft.core;

import dev.keel.common.Bytes;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.ReplicaMove;
import dev.keel.protocol.cluster.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payload of one Raft log entry. Raft itself acts only on a {@link MembershipChange}. */
public sealed interface RaftEntryPayload {
  /**
   * For the group's state machine.
   *
   * @param term that of the leader which proposed them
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
  }

  /** Tells this and every later leader which move to carry out. */
  @Tag(2)
  record MoveIntent(ReplicaMove move) implements RaftEntryPayload {}

  /**
   * Changes the members, or admits a tenure.
   *
   * @param unused keeps the place of a field that stored logs may have
   */
  @Tag(3)
  record MembershipChange(RaftConfiguration after, @Nullable ReplicaIncarnation unused)
      implements RaftEntryPayload {}

  /** The size of its commands. */
  default long bytes() {
    return 0;
  }
}

package dev.keel.protocol.cluster;

import dev.keel.protocol.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change of a Raft group's replicas, made as a whole or not at all: a disk replaces another, or
 * the root gains or gives up two. The root orders it, and the group says how it ended.
 *
 * @param epoch of the map that ordered it
 * @param cancelled the root no longer wants the move, though it may have been made already
 */
public record ReplicaMove(long epoch, List<DiskId> in, List<DiskId> out, boolean cancelled) {
  /** Once a move is not under way, it stays as it is. */
  public enum Stage {
    @Tag(0)
    UNDER_WAY,
    @Tag(1)
    MADE,
    @Tag(2)
    UNDONE
  }

  /**
   * How far a move has come.
   *
   * @param outOfReach the newcomers that have long not answered the group's leader
   */
  public record Report(Stage stage, List<DiskId> outOfReach) {}

  public List<ReplicaIncarnation> addedReplicas() {
    return in.stream().map(disk -> new ReplicaIncarnation(disk, epoch)).toList();
  }

  public ReplicaMove cancel() {
    return new ReplicaMove(epoch, in, out, true);
  }

  /** Whether the root issued this after {@code other}. */
  public boolean supersedes(@Nullable ReplicaMove other) {
    return other == null
        || (epoch != other.epoch ? epoch > other.epoch : cancelled && !other.cancelled);
  }
}

package dev.keel.broker.vnode;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.raft.core.Admission;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a replica needs to start the child of a split. It is part of the parent's replicated
 * state until the split is complete, so a replica that skips the split's entry by a snapshot has it
 * too.
 *
 * @param map the one that ordered the split, which a replica could otherwise get only by gossip
 * @param term of the split's entry. The child's terms come after it
 * @param snapshot the child's first state
 * @param unused keeps the place of a field that stored snapshots may have
 * @param admissions the tenures that count in the child from its start
 */
record SplitHandover(
    VnodeId child,
    ClusterMap map,
    Term term,
    List<Bytes> snapshot,
    @Nullable Term unused,
    List<Admission> admissions) {
  /** Whether the split is being made again, after its entry was lost with a disk that is gone. */
  boolean isRepeated() {
    return isCompleteIn(map);
  }

  boolean isCompleteIn(ClusterMap other) {
    return other.ring().find(child).filter(vnode -> vnode.parent() == null).isPresent();
  }

  /**
   * The term of the snapshot in the child's log. A repeat ranks below any log that the child has
   * kept.
   */
  Term logTerm() {
    return isRepeated() ? Term.NONE : term;
  }

  SplitHandover withSnapshot(List<Bytes> chunks) {
    return new SplitHandover(child, map, term, chunks, unused, admissions);
  }
}

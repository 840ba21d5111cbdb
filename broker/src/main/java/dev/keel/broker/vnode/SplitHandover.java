package dev.keel.broker.vnode;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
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
 * @param repeatedAfter the term of the parent's previous command, if the split is being made again
 */
record SplitHandover(
    VnodeId child, ClusterMap map, Term term, List<Bytes> snapshot, @Nullable Term repeatedAfter) {
  /**
   * The term of the snapshot in the child's log. If a late rollback took back this split, its first
   * child may already serve again. This state must displace that one only if it has commands of the
   * second history. It ranks just below its last command, since the first state may have that term.
   */
  Term logTerm() {
    return repeatedAfter == null ? term : new Term(Math.max(0, repeatedAfter.value() - 1));
  }

  SplitHandover withSnapshot(List<Bytes> chunks) {
    return new SplitHandover(child, map, term, chunks, repeatedAfter);
  }
}

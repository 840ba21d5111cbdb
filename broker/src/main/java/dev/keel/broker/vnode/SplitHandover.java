package dev.keel.broker.vnode;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import java.util.List;

/**
 * All that a replica needs to start the child of a split. It is part of the parent's replicated
 * state until the split is complete, so a replica that skips the split's entry by a snapshot has it
 * too.
 *
 * @param map the one that ordered the split, which a replica could otherwise get only by gossip
 * @param term of the split's entry. The child's terms come after it
 * @param snapshot the child's first state
 */
record SplitHandover(VnodeId child, ClusterMap map, Term term, List<Bytes> snapshot) {
  SplitHandover withSnapshot(List<Bytes> chunks) {
    return new SplitHandover(child, map, term, chunks);
  }
}

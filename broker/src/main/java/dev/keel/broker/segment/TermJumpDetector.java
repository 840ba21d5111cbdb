package dev.keel.broker.segment;

import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds, in gossip, the vnodes that have gone on after an election which may have lost entries. */
public final class TermJumpDetector {
  private final Map<VnodeId, Term> latest = new HashMap<>();

  /** The leaders whose terms have jumped since this broker last heard of their vnodes. */
  public List<LeaderHint> newJumpsIn(ClusterView view) {
    List<LeaderHint> jumped = new ArrayList<>();
    for (LeaderHint hint : view.leaders()) {
      if (hint.term().hasJumpedSince(latest.getOrDefault(hint.vnode(), Term.NONE))
          && !hint.vnode().equals(VnodeId.ROOT)) {
        latest.put(hint.vnode(), hint.term());
        jumped.add(hint);
      }
    }
    return jumped;
  }
}

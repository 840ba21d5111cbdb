package dev.keel.client.internal.admin;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Splits some vnodes of a ring, a few at a time: the groups of each change coordinator, and a whole
 * ring at once would be a failover of half the cluster. It ends with the new number of vnodes.
 */
final class VnodeSplitSeries {
  private static final int MAX_AT_ONCE = 8;

  /** A split waits for any move of the vnode's replicas to end. */
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final ClientSession session;
  private final Ring ring;
  private final List<Vnode> parents;
  private final IntConsumer onRemaining;
  private final Callback<Integer> done;

  VnodeSplitSeries(
      ClientSession session,
      Ring ring,
      List<Vnode> parents,
      IntConsumer onRemaining,
      Callback<Integer> done) {
    this.session = session;
    this.ring = ring;
    this.parents = parents;
    this.onRemaining = onRemaining;
    this.done = done;
  }

  void begin() {
    if (ring.vnodes().size() + parents.size() > Ring.MAX_VNODES) {
      done.refuse(ErrorCode.CONFLICT, "A cluster may have at most " + Ring.MAX_VNODES + " vnodes.");
    } else {
      splitFrom(0);
    }
  }

  private void splitFrom(int first) {
    if (first == parents.size()) {
      done.ok(ring.vnodes().size() + parents.size());
      return;
    }
    onRemaining.accept(parents.size() - first);
    int next = Math.min(first + MAX_AT_ONCE, parents.size());
    Gather.<Vnode, Done>all(
        parents.subList(first, next),
        (parent, split) ->
            session
                .router()
                .call(
                    VnodeId.ROOT,
                    new Request.SplitVnode(parent.id(), ring.lastHashOf(parent)),
                    TIMEOUT,
                    split),
        Callback.of(
            all -> splitFrom(next),
            failure ->
                done.fail(parents.size() == 1 ? failure : failure.withOutcome(Outcome.UNKNOWN))));
  }
}

package dev.keel.broker.root;

import static java.util.Objects.requireNonNull;

import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.ReplicaSet;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.runtime.KeyedWaiters;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.VnodeRouter;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The root's part in splitting vnodes, for one term of its leader.
 *
 * <ol>
 *   <li>It puts the child on the ring, as pending, with the parent's replicas.
 *   <li>The parent's leader sees that map and commits the split, and each of the parent's replicas
 *       starts the child. None of that needs the root.
 *   <li>Once the child has a leader, a majority has its state, and the split is marked complete.
 * </ol>
 *
 * <p>Neither vnode moves a replica meanwhile, since only the parent's replicas can start the child.
 */
final class VnodeSplitPlanner {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  private final VnodeRouter router;
  private final Consumer<DiskId> spreadMap;
  private final KeyedWaiters<Request.SplitVnode> waiters;

  /**
   * The requests whose callers are waiting. A caller that times out here sends its request again.
   */
  private final Set<Request.SplitVnode> requested = new LinkedHashSet<>();

  private final Set<VnodeId> polling = new HashSet<>();
  private final Set<VnodeId> serving = new HashSet<>();

  VnodeSplitPlanner(Loop loop, VnodeRouter router, Consumer<DiskId> spreadMap) {
    this.router = router;
    this.spreadMap = spreadMap;
    this.waiters =
        new KeyedWaiters<>(
            loop,
            Failure.unknown(
                ErrorCode.UNAVAILABLE,
                "The vnode has not been split yet: it may be moving a replica, or lack a majority."));
  }

  void request(Request.SplitVnode request, ClusterView view, Callback<Done> done) {
    Ring ring = view.map().ring();
    Vnode parent = ring.find(request.vnode()).orElse(null);
    boolean unordered = parent != null && ring.lastHashOf(parent) == request.lastHash();
    if (parent == null || request.lastHash() <= parent.start()) {
      done.refuse(ErrorCode.BAD_REQUEST, "There is no such vnode, or its arc cannot be halved.");
    } else if (unordered && ring.vnodes().size() >= Ring.MAX_VNODES) {
      done.refuse(ErrorCode.CONFLICT, "A cluster may have at most " + Ring.MAX_VNODES + " vnodes.");
    } else if (unordered && view.isFullForMetadata(parent.id())) {
      done.refuse(ErrorCode.DISK_FULL, "A broker has no space for another vnode: add space.");
    } else {
      requested.add(request);
      waiters.await(
          request,
          LONGEST_WAIT,
          result -> {
            requested.remove(request);
            done.complete(result);
          });
    }
  }

  void resign() {
    waiters.failAll(Failure.notLeader(null).withOutcome(Outcome.UNKNOWN));
  }

  /**
   * Polls the pending children of a committed map, and answers for the splits that are complete.
   */
  void follow(ClusterMap map) {
    Ring ring = map.ring();
    List<Vnode> pending = ring.pendingChildren();
    serving.retainAll(pending.stream().map(Vnode::id).toList());
    pending.stream().filter(child -> !serving.contains(child.id())).forEach(this::poll);
    List.copyOf(requested).stream()
        .filter(request -> isComplete(request, ring))
        .forEach(waiters::wake);
  }

  /** The map with the splits that can now be completed or ordered. */
  ClusterMap applyTo(ClusterMap map, ClusterView view) {
    Ring ring = map.ring().withSplitsCompleted(serving);
    for (Request.SplitVnode request : requested) {
      Vnode parent = ring.find(request.vnode()).orElseThrow();
      if (ring.lastHashOf(parent) == request.lastHash()
          && ring.vnodes().size() < Ring.MAX_VNODES
          && parent.replicaSet().move() == null
          && !ring.isSplitting(parent.id())) {
        ring =
            ring.split(
                parent,
                parent.replicas().stream()
                    .sorted(Comparator.comparing(disk -> !view.isFit(disk)))
                    .toList(),
                Era.of(map.epoch()));
      }
    }
    return map.withRing(ring);
  }

  /**
   * A plan, without what it changes in the vnodes that were splitting in the map that it began
   * from.
   */
  static ClusterMap withoutMovesOfSplitting(ClusterMap planned, ClusterMap before) {
    Map<VnodeId, ReplicaSet> fixed = new HashMap<>();
    for (Vnode child : before.ring().pendingChildren()) {
      Vnode parent = before.ring().find(requireNonNull(child.parent())).orElseThrow();
      fixed.put(child.id(), child.replicaSet());
      fixed.put(parent.id(), parent.replicaSet());
    }
    return planned.withReplicaSets(fixed);
  }

  private static boolean isComplete(Request.SplitVnode request, Ring ring) {
    Vnode parent = ring.find(request.vnode()).orElseThrow();
    Vnode upperHalf = ring.at(Ring.middleOf(parent.start(), request.lastHash()));
    return !upperHalf.equals(parent) && upperHalf.parent() == null;
  }

  /** Requests for the child wait until its replicas have the map, so it is not left to gossip. */
  private void poll(Vnode child) {
    child.replicas().forEach(spreadMap);
    if (polling.add(child.id())) {
      router.call(
          new VnodeRequest.Inspect(child.id()),
          POLL_TIMEOUT,
          result -> {
            polling.remove(child.id());
            if (result instanceof Result.Ok) {
              serving.add(child.id());
            }
          });
    }
  }
}

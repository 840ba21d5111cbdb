package dev.keel.runtime.rpc;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.LeaderHint;
import dev.keel.protocol.cluster.ReplicaIncarnation;
import dev.keel.protocol.cluster.Ring;
import dev.keel.protocol.cluster.Routes;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Routes requests to the leaders of vnodes, with one cached route for each vnode. */
public final class VnodeRouter {
  private final Loop loop;
  private final ConnectionPool connections;
  private final RetryBudget retries;
  private final Map<VnodeId, VnodeRoute> routes = new LinkedHashMap<>();
  private @Nullable ClusterMap map;
  private @Nullable ClusterView lastView;
  private long mapEpoch;
  private List<LeaderHint> viewedLeaders = List.of();
  private Runnable onLost = () -> {};
  private Runnable onNewTerm = () -> {};
  private BiConsumer<DiskId, Request<?>> onOtherRing = (broker, request) -> {};

  public VnodeRouter(Loop loop, ConnectionPool connections, RetryBudget retries) {
    this.loop = loop;
    this.connections = connections;
    this.retries = retries;
    connections.listen(
        new ConnectionPool.Listener() {
          @Override
          public void up(DiskId peer) {
            // One that went silent may be overloaded, and is spared all that waits for it at once.
            if (!connections.wentSilent(peer)) {
              routes.values().forEach(VnodeRoute::sendWaiting);
            }
          }

          @Override
          public void restored() {
            mapEpoch = 0;
            viewedLeaders = List.of();
            routes.values().forEach(VnodeRoute::forgetLeader);
          }
        });
  }

  /** Applies a newer view of the cluster. There must be one before the first call. */
  public void update(ClusterView view) {
    lastView = view;
    if (map == null || mapEpoch < view.map().epoch()) {
      map = view.map();
      mapEpoch = map.epoch();
      view.map()
          .replicaSets()
          .forEach(
              (group, replicaSet) -> {
                route(group)
                    .setReplicas(
                        replicaSet.hosts().stream().map(ReplicaIncarnation::disk).toList());
                route(group)
                    .setLowestTerm(
                        replicaSet.recovery() == null ? Term.NONE : replicaSet.recovery().term());
              });
    }
    // A view lists every vnode's leader in a stable order, and few of them are news.
    for (int i = 0; i < view.leaders().size(); i++) {
      LeaderHint hint = view.leaders().get(i);
      if (i >= viewedLeaders.size() || !hint.equals(viewedLeaders.get(i))) {
        learn(hint);
      }
    }
    viewedLeaders = view.leaders();
  }

  /** Takes in the way to one vnode, for a process that has no view of the whole cluster. */
  public void update(Routes.Arc arc) {
    route(arc.vnode()).setReplicas(arc.replicas());
    if (arc.leader() != null) {
      learn(arc.leader());
    }
  }

  /** Takes a hint, if it is newer than what is known. */
  public void learn(LeaderHint hint) {
    route(hint.vnode()).learn(hint);
  }

  /** Lets the next hint count, though its term is lower. */
  public void forgetLeaderOf(VnodeId vnode) {
    route(vnode).forgetLeader();
  }

  /** The latest leader of a vnode that has been heard of, trusted or not. */
  public @Nullable LeaderHint lastKnown(VnodeId vnode) {
    VnodeRoute route = routes.get(vnode);
    return route == null ? null : route.lastKnown();
  }

  /**
   * Sets the listener for when no replica of a vnode knows its leader. The replicas may all have
   * moved.
   */
  public void onLost(Runnable listener) {
    onLost = listener;
  }

  /** Sets the listener for when some vnode is about to be known to have a later term. */
  public void onNewTerm(Runnable listener) {
    onNewTerm = listener;
  }

  /**
   * Sets the listener for when a broker gives a request to another vnode than this process did. One
   * of the two has yet to learn of a split.
   */
  public void onOtherRing(BiConsumer<DiskId, Request<?>> listener) {
    onOtherRing = listener;
  }

  public Ring ring() {
    return requireNonNull(map, "The router has not been told of a cluster.").ring();
  }

  /** The cached leader of a vnode, if it is trusted. */
  public @Nullable DiskId leaderOf(VnodeId vnode) {
    LeaderHint hint = route(vnode).leader();
    return hint == null ? null : hint.leader();
  }

  /** Tries until there is an answer that is not transient, or {@code timeout} has passed. */
  public <R> void call(VnodeRequest<R> request, Duration timeout, Callback<R> done) {
    callRebuilding(() -> request.vnodeIn(ring()), () -> request, timeout, done);
  }

  /** The same, for any request and any Raft group, the root included. */
  public <R> void call(VnodeId vnode, Request<R> request, Duration timeout, Callback<R> done) {
    callRebuilding(() -> vnode, () -> request, timeout, done);
  }

  /** The same, for a vnode and a request that are chosen anew for each attempt. */
  public <R> void callRebuilding(
      Supplier<VnodeId> vnode,
      Supplier<? extends Request<R>> request,
      Duration timeout,
      Callback<R> done) {
    new RoutedCall<>(loop, request, () -> route(vnode.get()), this, retries, timeout, done)
        .attempt();
  }

  /**
   * Runs {@code found} as soon as a vnode's leader is known, unless {@code timeout} passes first.
   */
  public void find(VnodeId vnode, Duration timeout, Runnable found) {
    VnodeRoute route = route(vnode);
    VnodeRoute.LeaderWaiter waiter = leader -> found.run();
    loop.schedule(timeout, () -> route.abandon(waiter));
    route.dispatch(waiter);
  }

  /** The other vnodes whose last known leader is the same broker. */
  List<VnodeId> vnodesWithSameLeader(LeaderHint hint) {
    return routes.values().stream()
        .map(VnodeRoute::lastKnown)
        .filter(
            other -> other != null && other.leader().equals(hint.leader()) && !other.equals(hint))
        .map(LeaderHint::vnode)
        .toList();
  }

  @Nullable DiskId forwarderTo(DiskId peer) {
    return lastView == null ? null : connections.forwarderTo(peer, lastView);
  }

  void reportNewTerm() {
    onNewTerm.run();
  }

  void reportOtherRing(DiskId broker, Request<?> request) {
    onOtherRing.accept(broker, request);
  }

  void reportLost() {
    onLost.run();
  }

  private VnodeRoute route(VnodeId vnode) {
    return routes.computeIfAbsent(vnode, id -> new VnodeRoute(id, connections, retries, this));
  }
}

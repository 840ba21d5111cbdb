package dev.keel.client.internal.admin;

import static java.util.Objects.requireNonNull;

import dev.keel.client.DrainProgress;
import dev.keel.client.DrainProgress.State;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.Departure;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Vnode;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.protocol.wire.VnodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Drains and removes brokers. The root's leader does the work, so it goes on if this client ends.
 */
public final class BrokerDrains {
  private static final Duration INSPECT_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_ATTEMPTS = 32;

  private final ClientSession session;

  BrokerDrains(ClientSession session) {
    this.session = session;
  }

  public CompletableFuture<DrainProgress> drain(String broker) {
    return change(new BrokerId(requireNonNull(broker)), Departure.DRAIN);
  }

  public CompletableFuture<DrainProgress> remove(String broker) {
    return change(new BrokerId(requireNonNull(broker)), Departure.REMOVE);
  }

  public CompletableFuture<DrainProgress> cancel(String broker) {
    return change(new BrokerId(requireNonNull(broker)), null);
  }

  public CompletableFuture<DrainProgress> describe(String broker) {
    BrokerId name = new BrokerId(requireNonNull(broker));
    return session.submit(done -> readMap(done.delegateFailure(map -> measure(name, map, done))));
  }

  private CompletableFuture<DrainProgress> change(BrokerId name, @Nullable Departure wanted) {
    return session.submit(
        done ->
            readMap(
                done.delegateFailure(
                    map -> {
                      Optional<Broker> broker = map.brokerNamed(name);
                      if (broker.isPresent()) {
                        change(broker.get(), wanted, map.epoch(), MAX_ATTEMPTS, done);
                      } else {
                        done.refuse(
                            ErrorCode.BAD_REQUEST,
                            "There is no broker '"
                                + name
                                + "': see the cluster's status for their names.");
                      }
                    })));
  }

  /**
   * An answer that shows no change is the map of a later epoch, for which the request is made
   * again.
   */
  private void change(
      Broker broker,
      @Nullable Departure wanted,
      long epoch,
      int attemptsLeft,
      Callback<DrainProgress> done) {
    askRoot(
        new ClusterRequest.SetDeparture(broker.disk(), wanted, epoch),
        done.delegateFailure(
            map -> {
              if (map.departures().get(broker.disk()) == wanted
                  || map.broker(broker.disk()).isEmpty()) {
                measure(broker.id(), map, done);
              } else if (attemptsLeft > 1) {
                change(broker, wanted, map.epoch(), attemptsLeft - 1, done);
              } else {
                done.fail(
                    Failure.unknown(ErrorCode.CONFLICT, "The cluster keeps changing: try again."));
              }
            }));
  }

  private void measure(BrokerId name, ClusterMap map, Callback<DrainProgress> done) {
    DiskId disk = map.brokerNamed(name).map(Broker::disk).orElse(null);
    if (disk == null || !map.isDraining(disk)) {
      done.ok(new DrainProgress(name.value(), disk == null ? State.ABSENT : State.SERVING, 0, 0));
      return;
    }
    Gather.<Vnode, VnodeStatus>each(
        map.ring().vnodes(),
        (vnode, inspected) ->
            session.router().call(new VnodeRequest.Inspect(vnode.id()), INSPECT_TIMEOUT, inspected),
        answers ->
            done.complete(
                Gather.valuesUnlessDenied(answers)
                    .map(vnodes -> progress(name, disk, map, vnodes))));
  }

  private static DrainProgress progress(
      BrokerId name, DiskId disk, ClusterMap map, List<VnodeStatus> vnodes) {
    int replicas =
        (int)
            map.replicaSets().values().stream()
                .filter(replicaSet -> replicaSet.incarnationOf(disk).isPresent())
                .count();
    int segments =
        vnodes.stream().mapToInt(vnode -> vnode.segmentsToDrain().getOrDefault(disk, 0)).sum();
    // A vnode with an older map may not know of the drain, and one with a newer may have split.
    boolean allAnswered =
        vnodes.stream().filter(vnode -> vnode.epoch() == map.epoch()).count()
            == map.ring().vnodes().size();
    // The vnodes do not count a lost disk's unaudited tails, so that it can be dropped.
    boolean drained = allAnswered && replicas == 0 && segments == 0 && !map.isLost(disk);
    State draining = drained ? State.DRAINED : State.DRAINING;
    return new DrainProgress(
        name.value(),
        map.departures().get(disk) == Departure.REMOVE ? State.REMOVING : draining,
        replicas,
        segments);
  }

  /** The fresh view is for the router, which must know every vnode, even of a recent split. */
  private void readMap(Callback<ClusterMap> done) {
    session.freshView(done.delegateFailure(routed -> askRoot(new ClusterRequest.ReadMap(), done)));
  }

  private void askRoot(ClusterRequest<ClusterMap> request, Callback<ClusterMap> done) {
    session.router().call(VnodeId.ROOT, request, ClientSession.REQUEST_TIMEOUT, done);
  }
}

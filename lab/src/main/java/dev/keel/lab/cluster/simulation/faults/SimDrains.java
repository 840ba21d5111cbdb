package dev.keel.lab.cluster.simulation.faults;

import dev.keel.client.DrainProgress;
import dev.keel.client.DrainProgress.State;
import dev.keel.client.internal.admin.BrokerDrains;
import dev.keel.client.internal.admin.ClusterAdmin;
import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.topic.OrphanedTail;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * An operator who drains one broker at a time, among the other faults, and then cancels the drain
 * or removes the broker. A run does not end until that is done.
 *
 * <p>Once the faults are over, the operator also discards the broker's reported orphaned tails,
 * which a drain waits for, and accepts that it was dropped as lost before the drain ended.
 */
final class SimDrains {
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);

  private final FaultContext context;
  private final SimDiskFaults disks;
  private final SimNetworkFaults network;
  private final ClusterAdmin admin;
  private final BrokerDrains drains;
  private final UnreachableTime unreachableTime;
  private Duration begunAt = Duration.ZERO;
  private boolean underWay;
  private boolean ordered;
  private boolean removing;

  SimDrains(FaultContext context, SimDiskFaults disks, SimNetworkFaults network) {
    this.context = context;
    this.disks = disks;
    this.network = network;
    this.admin = context.cluster().admin();
    this.drains = admin.drains();
    this.unreachableTime = new UnreachableTime(context, network);
  }

  boolean isUnderWay() {
    return underWay;
  }

  /**
   * The checker counts a partition's sides by the brokers that run, so the roster must be those.
   */
  boolean forbidsPartitions() {
    return removing;
  }

  void begin(SimBroker victim) {
    underWay = true;
    begunAt = context.world().now();
    String name = victim.toString();
    context.runLog().note("drain " + name);
    disks.addSuccessorIfNeeded(victim);
    if (context.random().oneIn(3)) {
      repeat(
          () -> drain(name),
          any -> true,
          any -> context.world().after(context.random().millis(10, 5_000), () -> cancel(victim)));
    } else {
      repeat(
          () -> describeIfRefused(victim, drain(name)).thenCompose(this::discardOrphansIfWaiting),
          progress -> progress.state() == State.DRAINED || wasDroppedAsLost(victim, progress),
          progress -> removeOnceHealed(victim, progress));
    }
  }

  private CompletableFuture<DrainProgress> drain(String name) {
    return drains.drain(name).whenComplete((progress, failure) -> ordered |= failure == null);
  }

  private void cancel(SimBroker victim) {
    String name = victim.toString();
    repeat(
        () -> describeIfRefused(victim, drains.cancel(name)),
        progress -> progress.state() == State.SERVING || wasDroppedAsLost(victim, progress),
        progress -> {
          if (progress.state() == State.SERVING) {
            end(DrainEnd.CANCELLED);
          } else {
            removeOnceHealed(victim, progress);
          }
        });
  }

  /** A broker that is dropped while it is draining stays out, and orders for it are refused. */
  private CompletableFuture<DrainProgress> describeIfRefused(
      SimBroker victim, CompletableFuture<DrainProgress> order) {
    return order.exceptionallyCompose(
        failure ->
            ordered && context.activeFaults().areOver()
                ? drains.describe(victim.toString())
                : CompletableFuture.failedFuture(failure));
  }

  /**
   * Dropping a broker that was not out of reach for long is a fault of the system. Half of the time
   * that makes a broker lost may go to its start, and to gossip of its return. An absence that
   * ended long before the drain excuses nothing.
   */
  private boolean wasDroppedAsLost(SimBroker victim, DrainProgress progress) {
    Duration half = SimBroker.LOST_AFTER.dividedBy(2);
    return progress.state() == State.ABSENT
        && unreachableTime.of(victim).compareTo(half) >= 0
        && unreachableTime.wasUnreachableSince(victim, begunAt.minus(half));
  }

  /** Only then can a tail have been acknowledged. A drain that waits for any other is stuck. */
  private static boolean isRevivedOrLacksAPeer(OrphanedTail tail, ClusterMap map) {
    return tail.revived()
        || tail.peers().stream()
            .anyMatch(peer -> map.broker(peer).isEmpty() || map.lost().contains(peer));
  }

  private CompletableFuture<DrainProgress> discardOrphansIfWaiting(DrainProgress progress) {
    if (progress.segments() == 0 || !context.activeFaults().areOver()) {
      return CompletableFuture.completedFuture(progress);
    }
    return admin
        .clusterStatus()
        .thenCompose(status -> discardOrphans(progress.broker(), status))
        .thenApply(discarded -> progress);
  }

  private CompletableFuture<Void> discardOrphans(String name, ClusterStatus status) {
    DiskId disk =
        status.view().map().brokerNamed(new BrokerId(name)).map(Broker::disk).orElse(null);
    List<OrphanedTail> held =
        status.orphanedTails().stream()
            .filter(tail -> tail.holder().equals(disk))
            .filter(tail -> isRevivedOrLacksAPeer(tail, status.view().map()))
            .toList();
    held.forEach(tail -> context.runLog().note("discard the orphaned tail " + tail.name()));
    return CompletableFuture.allOf(
        held.stream().map(admin::discardOrphans).toArray(CompletableFuture<?>[]::new));
  }

  private void removeOnceHealed(SimBroker victim, DrainProgress last) {
    context.when(
        () -> !network.isPartitioned(), () -> remove(victim, last.state() == State.DRAINED));
  }

  /** A broker that was called drained has no tail to discard, so a removal that waits is stuck. */
  private void remove(SimBroker victim, boolean drained) {
    removing = true;
    String name = victim.toString();
    context.runLog().note("remove " + name);
    repeat(
        () ->
            drains
                .remove(name)
                .exceptionallyCompose(offTheRoster -> drains.describe(name))
                .thenCompose(
                    progress ->
                        drained
                            ? CompletableFuture.completedFuture(progress)
                            : discardOrphansIfWaiting(progress)),
        progress -> progress.state() == State.ABSENT,
        any -> disks.retire(victim, () -> end(DrainEnd.REMOVED)));
  }

  private void end(DrainEnd how) {
    context.runLog().count("drains", how, 1);
    underWay = false;
    ordered = false;
    removing = false;
  }

  private void repeat(
      Supplier<CompletableFuture<DrainProgress>> call,
      Predicate<DrainProgress> isEnough,
      Consumer<DrainProgress> next) {
    var unused =
        call.get()
            .whenComplete(
                (progress, failure) ->
                    context
                        .world()
                        .after(
                            RETRY_DELAY,
                            progress != null && isEnough.test(progress)
                                ? () -> next.accept(progress)
                                : () -> repeat(call, isEnough, next)));
  }
}

package dev.keel.lab.cluster.simulation.faults;

import dev.keel.client.DrainProgress;
import dev.keel.client.DrainProgress.State;
import dev.keel.client.internal.admin.BrokerDrains;
import dev.keel.lab.cluster.harness.SimBroker;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * An operator who drains one broker at a time, among the other faults, and then cancels the drain
 * or removes the broker. A run does not end until that is done.
 *
 * <p>Once the faults are over, the operator accepts that the broker was dropped as lost before the
 * drain ended.
 */
final class SimDrains {
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);

  private final FaultContext context;
  private final SimDiskFaults disks;
  private final SimNetworkFaults network;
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
    this.drains = context.cluster().admin().drains();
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
          () -> describeIfRefused(victim, drain(name)),
          progress -> progress.state() == State.DRAINED || wasDroppedAsLost(victim, progress),
          progress -> removeOnceHealed(victim));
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
            removeOnceHealed(victim);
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

  private void removeOnceHealed(SimBroker victim) {
    context.when(() -> !network.isPartitioned(), () -> remove(victim));
  }

  private void remove(SimBroker victim) {
    removing = true;
    String name = victim.toString();
    context.runLog().note("remove " + name);
    repeat(
        () -> drains.remove(name).exceptionallyCompose(offTheRoster -> drains.describe(name)),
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

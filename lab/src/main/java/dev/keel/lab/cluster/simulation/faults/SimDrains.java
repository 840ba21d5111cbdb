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
  private final SimRoster roster;
  private final SimNetworkFaults network;
  private final BrokerDrains drains;
  private final UnreachableTime unreachableTime;
  private Duration begunAt = Duration.ZERO;

  private boolean ordered;

  SimDrains(FaultContext context, SimRoster roster, SimNetworkFaults network) {
    this.context = context;
    this.roster = roster;
    this.network = network;
    this.drains = context.cluster().admin().drains();
    this.unreachableTime = new UnreachableTime(context, network);
  }

  void begin(SimBroker victim) {

    begunAt = context.world().now();
    String name = victim.toString();
    context.runLog().note("drain " + name);
    roster.beginDrain(victim);
    if (context.random().oneIn(3)) {
      repeat(
          () -> isDestroyed(victim) ? describeIfRefused(victim, drain(name)) : drain(name),
          any -> true,
          any -> context.world().after(context.random().millis(10, 5_000), () -> cancel(victim)));
    } else {
      repeat(
          () -> describeIfRefused(victim, drain(name)),
          progress -> progress.state() == State.DRAINED || wasDroppedAsLost(victim, progress),
          progress -> remove(victim));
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
            remove(victim);
          }
        });
  }

  /** A broker that is dropped while it is draining stays out, and orders for it are refused. */
  private CompletableFuture<DrainProgress> describeIfRefused(
      SimBroker victim, CompletableFuture<DrainProgress> order) {
    return order.exceptionallyCompose(
        failure ->
            (ordered && context.activeFaults().areOver()) || isDestroyed(victim)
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
        && (isDestroyed(victim)
            || (unreachableTime.of(victim).compareTo(half) >= 0
                && unreachableTime.wasUnreachableSince(victim, begunAt.minus(half))));
  }

  private boolean isDestroyed(SimBroker victim) {
    return !context.brokers().contains(victim);
  }

  private void remove(SimBroker victim) {
    network.noteRemoval(victim);
    String name = victim.toString();
    context.runLog().note("remove " + name);
    repeat(
        () -> drains.remove(name).exceptionallyCompose(offTheRoster -> drains.describe(name)),
        progress -> progress.state() == State.ABSENT,
        any -> roster.retire(victim, () -> end(DrainEnd.REMOVED)));
  }

  private void end(DrainEnd how) {
    context.runLog().count("drains", how, 1);
    roster.endDrain();
    ordered = false;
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

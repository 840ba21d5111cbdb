package dev.keel.lab.cluster.simulation.faults;

import dev.keel.client.DrainProgress;
import dev.keel.client.DrainProgress.State;
import dev.keel.client.internal.admin.BrokerDrains;
import dev.keel.lab.cluster.harness.SimBroker;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * An operator who drains one broker at a time, among the other faults, and then cancels the drain
 * or removes the broker. A run does not end until that is done.
 */
final class SimDrains {
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);

  private final FaultContext context;
  private final SimDiskFaults disks;
  private final SimNetworkFaults network;
  private final BrokerDrains drains;
  private boolean underWay;
  private boolean removing;

  SimDrains(FaultContext context, SimDiskFaults disks, SimNetworkFaults network) {
    this.context = context;
    this.disks = disks;
    this.network = network;
    this.drains = context.cluster().admin().drains();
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
    String name = victim.toString();
    context.runLog().note("drain " + name);
    disks.addSuccessorIfNeeded(victim);
    if (context.random().oneIn(3)) {
      repeat(
          () -> drains.drain(name),
          any -> true,
          () -> context.world().after(context.random().millis(10, 5_000), () -> cancel(name)));
    } else {
      repeat(
          () -> drains.drain(name),
          progress -> progress.state() == State.DRAINED,
          () -> context.when(() -> !network.isPartitioned(), () -> remove(victim)));
    }
  }

  private void cancel(String name) {
    repeat(() -> drains.cancel(name), any -> true, () -> end(DrainEnd.CANCELLED));
  }

  private void remove(SimBroker victim) {
    removing = true;
    String name = victim.toString();
    context.runLog().note("remove " + name);
    repeat(
        () -> drains.remove(name).exceptionallyCompose(offTheRoster -> drains.describe(name)),
        progress -> progress.state() == State.ABSENT,
        () -> disks.retire(victim, () -> end(DrainEnd.REMOVED)));
  }

  private void end(DrainEnd how) {
    context.runLog().count("drains", how, 1);
    underWay = false;
    removing = false;
  }

  private void repeat(
      Supplier<CompletableFuture<DrainProgress>> call,
      Predicate<DrainProgress> isEnough,
      Runnable next) {
    var unused =
        call.get()
            .whenComplete(
                (progress, failure) ->
                    context
                        .world()
                        .after(
                            RETRY_DELAY,
                            progress != null && isEnough.test(progress)
                                ? next
                                : () -> repeat(call, isEnough, next)));
  }
}

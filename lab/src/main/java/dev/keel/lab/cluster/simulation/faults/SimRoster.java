package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.traffic.RandomChoices;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Brokers that come, and go for good. */
final class SimRoster {
  private static final int MOST_NEWCOMERS = 2;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private final FaultContext context;
  private final RandomChoices random;
  private final SimCrashFaults simCrashFaults;
  private final SimNetworkFaults network;
  private final DiskDamageLimit diskDamageLimit;
  private @Nullable SimBroker draining;
  private int newcomers;

  SimRoster(
      FaultContext context,
      SimCrashFaults simCrashFaults,
      SimNetworkFaults network,
      DiskDamageLimit diskDamageLimit) {
    this.context = context;
    this.random = context.random();
    this.simCrashFaults = simCrashFaults;
    this.network = network;
    this.diskDamageLimit = diskDamageLimit;
  }

  void beginDrain(SimBroker broker) {
    draining = broker;
    addSuccessorIfNeeded(broker);
  }

  void endDrain() {
    draining = null;
  }

  boolean isDraining() {
    return draining != null;
  }

  /** Loses a broker for good, and starts another if too few would be left. */
  void destroy(SimBroker victim) {
    context.runLog().count(FaultCase.BROKER_LOST_DURING_DRAIN, isDraining() ? 1 : 0);
    switchOffForGood(victim);
    addSuccessorIfNeeded(victim);
  }

  private void switchOffForGood(SimBroker victim) {
    diskDamageLimit.begin(victim);
    simCrashFaults.destroy(victim);
    diskDamageLimit.noteDestroyed(victim);
    diskDamageLimit.awaitRepair();
    giveUpOnceAwaited(victim);
  }

  private void giveUpOnceAwaited(SimBroker gone) {
    context.when(() -> isAwaited(gone), () -> giveUp(gone));
  }

  private boolean isAwaited(SimBroker gone) {
    return context.brokers().stream()
        .flatMap(broker -> broker.view().stream())
        .flatMap(view -> view.awaitedDisks().stream().flatMap(disk -> view.nameOf(disk).stream()))
        .anyMatch(gone.id()::equals);
  }

  /** As the status tells an operator to, when a replica set waits for a broker that is gone. */
  private void giveUp(SimBroker gone) {
    context.runLog().note("give up " + gone);
    var unused =
        context
            .cluster()
            .admin()
            .giveUps()
            .ofBrokers(List.of(gone.toString()), true)
            .whenComplete(
                (plan, failure) -> {
                  if (failure == null) {
                    context.runLog().count(FaultCase.AWAITED_BROKER_GIVEN_UP);
                  } else {
                    context.runLog().note("the give-up failed: " + failure.getMessage());
                  }
                  context.world().after(RETRY_DELAY, () -> giveUpOnceAwaited(gone));
                });
  }

  /**
   * Starts a broker in the zone of one that goes: if too few would be left, and sometimes anyway.
   */
  private void addSuccessorIfNeeded(SimBroker going) {
    List<SimBroker> staying =
        context.brokers().stream()
            .filter(other -> !other.equals(going) && !other.equals(draining))
            .toList();
    if (staying.size() < 3 || isZoneShort(going, staying) || random.oneIn(3)) {
      admit(context.cluster().addBroker(going.zone()));
    }
  }

  /**
   * Switches a removed broker off for good. A fault may just have restarted it, and it may then
   * have joined again, so this counts as the loss of a disk.
   */
  void retire(SimBroker removed, Runnable done) {
    context.when(
        () -> diskDamageLimit.isRepaired() || context.activeFaults().areOver(),
        () -> {
          if (diskDamageLimit.isRepaired()) {
            switchOffForGood(removed);
          }
          done.run();
        });
  }

  /** A zone may have to hold two replicas, and none of its copies is rebuilt in another zone. */
  private boolean isZoneShort(SimBroker gone, List<SimBroker> staying) {
    return gone.zone() != null
        && context.cluster().zoneOf(gone).stream().filter(staying::contains).count() < 2;
  }

  boolean hasRoomForNewcomer() {
    return newcomers < MOST_NEWCOMERS;
  }

  void addBroker() {
    admit(context.cluster().addBroker());
  }

  private void admit(SimBroker newcomer) {
    newcomers++;
    context.brokers().add(newcomer);
    String name = context.brokers().getLast().toString();
    context.runLog().note("add " + name);
    context.log().serving(List.of(name));
    network.placeNewcomer(newcomer.machine());
  }
}

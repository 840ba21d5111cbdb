package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.lab.fault.FaultKind;
import dev.keel.simulator.Machine;
import java.time.Duration;
import java.util.List;

/**
 * Injects a {@link FaultKind} into the simulated cluster, by calling the class that implements it.
 */
final class FaultDispatcher {
  private final FaultContext context;
  private final RandomChoices random;
  private final SimCrashFaults simCrashFaults;
  private final SimMachineFaults machines;
  private final SimNetworkFaults network;
  private final DiskDamageLimit diskDamageLimit;
  private final SimDiskFaults disks;
  private final SimRestores restores;
  private final CompoundFaults compoundFaults;
  private final SimRoster roster;
  private final SimDrains drains;

  FaultDispatcher(FaultContext context, DiskDamageLimit diskDamageLimit) {
    this.context = context;
    this.random = context.random();
    this.simCrashFaults = new SimCrashFaults(context);
    this.machines = new SimMachineFaults(context);
    this.network = new SimNetworkFaults(context);
    this.diskDamageLimit = diskDamageLimit;
    this.disks = new SimDiskFaults(context, simCrashFaults, diskDamageLimit);
    this.restores = new SimRestores(context, simCrashFaults, diskDamageLimit);
    this.roster = new SimRoster(context, simCrashFaults, network, diskDamageLimit);
    this.drains = new SimDrains(context, roster, network);
    this.compoundFaults =
        new CompoundFaults(context, simCrashFaults, network, disks, restores, diskDamageLimit);
  }

  /** Whether a fault would now stay within what Keel promises to survive. */
  boolean permits(FaultKind fault) {
    boolean addsBroker =
        fault == FaultKind.NEW_BROKER || fault == FaultKind.LOST_BROKER || fault == FaultKind.DRAIN;

    return !(fault == FaultKind.DRAIN && roster.isDraining())
        && (!SimFaults.damagesDisk(fault) || diskDamageLimit.isRepaired())
        && (!addsBroker || roster.hasRoomForNewcomer());
  }

  void takeSnapshot(SimBroker broker) {
    restores.takeSnapshot(broker);
  }

  boolean isDraining() {
    return roster.isDraining();
  }

  /** {@code other} is a second broker, for the faults that take two. */
  void inject(FaultKind fault, SimBroker victim, Machine other) {
    Machine machine = victim.machine();
    List<SimBroker> brokers = context.brokers();
    Machine site = random.any(context.clientHosts().machines());
    switch (fault) {
      case KILL -> simCrashFaults.kill(victim);
      case POWER_CUT -> simCrashFaults.cutPower(victim);
      case POWER_CUT_OF_SEVERAL ->
          brokers.stream()
              .filter(
                  broker ->
                      broker.equals(victim) || broker.machine().equals(other) || random.oneIn(4))
              .forEach(simCrashFaults::cutPower);
      case POWER_CUT_OF_ALL -> brokers.forEach(simCrashFaults::cutPower);
      case POWER_CUT_OF_ZONE -> {
        Duration downtime = random.millis(1_000, 25_000);
        context
            .cluster()
            .zoneOf(victim)
            .forEach(broker -> simCrashFaults.cutPower(broker, downtime));
      }
      case POWER_CUT_STALEST_FIRST -> compoundFaults.cutPowerAndStartStalestFirst();
      case FAILED_FLUSH -> simCrashFaults.failFlush(victim);
      case RESTART -> simCrashFaults.stopGracefully(victim);
      case REBOOT -> simCrashFaults.reboot(victim);
      case FULL_DISK -> disks.fill(victim);
      case WIPE -> disks.wipe(victim);
      case WIPE_SOLE_COPY -> compoundFaults.wipeSoleCopy();
      case ROLL_BACK -> restores.rollBack(victim);
      case ROLL_BACK_ONE_OF_TWO_COPIES -> compoundFaults.rollBackOneOfTwoCopies();
      case STALE_PROOF -> restores.moveVolumeAndStartOldMachine(victim);
      case FLIP_BIT -> disks.flipBit(victim);
      case READ_ERRORS -> disks.failReads(victim);
      case TRUNCATE -> disks.truncate(victim);
      case LOST_JOURNAL_TAIL -> compoundFaults.loseJournalTail();
      case LOST_BROKER -> roster.destroy(victim);
      case DRAIN -> drain(victim);
      case NEW_BROKER -> roster.addBroker();
      case PAUSE -> machines.pause(machine);
      case SUSPENSION -> machines.suspend(machine);
      case STUTTER -> machines.stutter(machine);
      case SLOW_MACHINE -> machines.slowTasks(machine);
      case SLOW_DISK -> machines.slowDisk(machine);
      case CLOCK_JUMP -> machines.jumpClock(random.oneIn(5) ? site : machine);
      case CLOCK_DRIFT -> machines.driftClock(random.oneIn(5) ? site : machine);
      case CLOCK_STANDSTILL -> machines.stopClock(random.oneIn(5) ? site : machine);
      case ISOLATE -> network.partition(machine, 1);
      case PARTITION -> network.partition(machine, random.from(1, brokers.size() / 2));
      case MAJORITY_OF_REPLICAS_IN_MINORITY -> compoundFaults.isolateWriterAndFollower();
      case ONE_WAY_PARTITION -> network.partitionOneWay(machine);
      case CUT_PAIR -> network.cutPair(machine, other);
      case PARTIAL_PARTITION -> network.partitionPartially();
      case BROKEN_CONNECTIONS -> network.breakConnections(machine, random.oneIn(3) ? site : other);
      case LOST_PACKETS -> network.losePackets(machine);
      case SLOW_NETWORK -> network.slowDown(machine);
      case LATE_FRAMES -> network.holdFrames(machine);
      case LATE_STEP -> network.holdFramesAt(random.any(List.of(FaultTrigger.values())));
      case DUPLICATE_REQUESTS -> network.repeatRequests(machine);
      case CLIENT_CRASH -> simCrashFaults.crashClient(site);
      case CLIENT_PAUSE -> machines.pause(site);
      case CLIENT_CUT -> network.cutPair(machine, site);
      case SPLIT_OR_MERGE -> context.clientHosts().traffic().reshape();
      default -> throw new IllegalArgumentException("The simulation cannot inject " + fault + ".");
    }
  }

  /** Chance alone would seldom lose a broker, the drained one or another, before a drain ends. */
  private void drain(SimBroker victim) {
    drains.begin(victim);
    if (random.oneIn(3)) {
      context
          .world()
          .after(
              random.millis(10, 3_000),
              () -> {
                if (!context.activeFaults().areOver() && permits(FaultKind.LOST_BROKER)) {
                  roster.destroy(random.any(context.brokers()));
                }
              });
    }
  }
}

package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.simulator.Machine;
import java.util.List;

/** Turns the name of a fault into the deed. */
final class FaultDispatcher {
  private final FaultContext context;
  private final RandomChoices random;
  private final SimCrashFaults simCrashFaults;
  private final SimMachineFaults machines;
  private final SimNetworkFaults network;
  private final QuietPeriod quietPeriod;
  private final DiskDamageLimit diskDamageLimit;
  private final SimDiskFaults disks;
  private final CompoundFaults compoundFaults;

  FaultDispatcher(FaultContext context, QuietPeriod quietPeriod, DiskDamageLimit diskDamageLimit) {
    this.context = context;
    this.random = context.random();
    this.simCrashFaults = new SimCrashFaults(context);
    this.machines = new SimMachineFaults(context);
    this.network = new SimNetworkFaults(context);
    this.quietPeriod = quietPeriod;
    this.diskDamageLimit = diskDamageLimit;
    this.disks = new SimDiskFaults(context, simCrashFaults, quietPeriod, diskDamageLimit);
    this.compoundFaults = new CompoundFaults(context, simCrashFaults, network, disks, quietPeriod);
  }

  /** Whether a fault would now stay within what Keel promises to survive. */
  boolean permits(Fault fault) {
    boolean addsBroker = fault == Fault.NEW_BROKER || fault == Fault.LOST_BROKER;
    return !quietPeriod.holds()
        && (!fault.damagesDisk() || diskDamageLimit.isRepaired())
        && (!addsBroker || (disks.hasRoomForNewcomer() && !network.isPartitioned()));
  }

  /** {@code other} is a second broker, for the faults that take two. */
  void strike(Fault fault, SimBroker victim, Machine other) {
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
      case FORGETFUL_MAJORITY -> compoundFaults.forgetOnMajority();
      case FAILED_FLUSH -> simCrashFaults.failFlush(victim);
      case GRACEFUL_STOP -> simCrashFaults.stopGracefully(victim);
      case FULL_DISK -> disks.fill(victim);
      case WIPED_DISK -> disks.wipe(victim);
      case WIPED_SOLE_COPY -> compoundFaults.wipeSoleCopy();
      case ROLLED_BACK_DISK -> disks.rollBack(victim);
      case FLIPPED_BIT -> disks.flipBit(victim);
      case TRUNCATED_FILE -> disks.truncate(victim);
      case LOST_JOURNAL_TAIL -> compoundFaults.loseJournalTail();
      case LOST_BROKER -> disks.destroy(victim);
      case NEW_BROKER -> disks.addBroker();
      case PAUSE -> machines.pause(machine);
      case SUSPENSION -> machines.suspend(machine);
      case STUTTER -> machines.stutter(machine);
      case SLOW_MACHINE -> machines.slowTasks(machine);
      case SLOW_DISK -> machines.slowDisk(machine);
      case CLOCK_JUMP -> machines.jumpClock(random.oneIn(5) ? site : machine);
      case CLOCK_DRIFT -> machines.driftClock(random.oneIn(5) ? site : machine);
      case CLOCK_STANDSTILL -> machines.stopClock(random.oneIn(5) ? site : machine);
      case ISOLATION -> network.partition(machine, 1);
      case PARTITION -> network.partition(machine, random.from(1, brokers.size() / 2));
      case MAJORITY_OF_REPLICAS_IN_MINORITY -> compoundFaults.maroonReplicas();
      case ONE_WAY_PARTITION -> network.partitionOneWay(machine);
      case CUT_PAIR -> network.cutPair(machine, other);
      case TANGLE -> network.tangle();
      case BROKEN_CONNECTIONS -> network.breakConnections(machine, random.oneIn(3) ? site : other);
      case LOST_PACKETS -> network.losePackets(machine);
      case SLOW_NETWORK -> network.slowDown(machine);
      case LATE_FRAMES -> network.holdFrames(machine);
      case LATE_STEP -> network.holdFramesAt(random.any(List.of(FaultTrigger.values())));
      case DUPLICATE_REQUESTS -> network.repeatRequests(machine);
      case CLIENT_CRASH -> simCrashFaults.crashClient(site);
      case CLIENT_PAUSE -> machines.pause(site);
      case CLIENT_CUT -> network.cutPair(machine, site);
      case RESHAPE -> context.clientHosts().traffic().reshape();
    }
  }
}

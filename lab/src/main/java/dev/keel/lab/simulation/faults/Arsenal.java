package dev.keel.lab.simulation.faults;

import dev.keel.lab.sim.SimBroker;
import dev.keel.lab.traffic.Dice;
import dev.keel.simulator.Machine;
import java.util.List;

/** Turns the name of a fault into the deed. */
final class Arsenal {
  private final Arena arena;
  private final Dice dice;
  private final Outages outages;
  private final MachineFaults machines;
  private final NetworkFaults network;
  private final Truce truce;
  private final Casualty casualty;
  private final DiskFaults disks;
  private final Plots plots;

  Arsenal(Arena arena, Truce truce, Casualty casualty) {
    this.arena = arena;
    this.dice = arena.dice();
    this.outages = new Outages(arena);
    this.machines = new MachineFaults(arena);
    this.network = new NetworkFaults(arena);
    this.truce = truce;
    this.casualty = casualty;
    this.disks = new DiskFaults(arena, outages, truce, casualty);
    this.plots = new Plots(arena, outages, network, disks, truce);
  }

  /** Whether a fault would now stay within what Keel promises to survive. */
  boolean permits(Fault fault) {
    boolean addsBroker = fault == Fault.NEW_BROKER || fault == Fault.LOST_BROKER;
    return !truce.holds()
        && (!fault.damagesDisk() || casualty.isRepaired())
        && (!addsBroker || (disks.hasRoomForNewcomer() && !network.isPartitioned()));
  }

  /** {@code other} is a second broker, for the faults that take two. */
  void strike(Fault fault, SimBroker victim, Machine other) {
    Machine machine = victim.machine();
    List<SimBroker> brokers = arena.brokers();
    Machine site = dice.any(arena.sites().machines());
    switch (fault) {
      case KILL -> outages.kill(victim);
      case POWER_CUT -> outages.cutPower(victim);
      case POWER_CUT_OF_SEVERAL ->
          brokers.stream()
              .filter(
                  broker ->
                      broker.equals(victim) || broker.machine().equals(other) || dice.oneIn(4))
              .forEach(outages::cutPower);
      case POWER_CUT_OF_ALL -> brokers.forEach(outages::cutPower);
      case FORGETFUL_MAJORITY -> plots.forgetOnMajority();
      case FAILED_FLUSH -> outages.failFlush(victim);
      case GRACEFUL_STOP -> outages.stopGracefully(victim);
      case FULL_DISK -> disks.fill(victim);
      case WIPED_DISK -> disks.wipe(victim);
      case WIPED_SOLE_COPY -> plots.wipeSoleCopy();
      case ROLLED_BACK_DISK -> disks.rollBack(victim);
      case FLIPPED_BIT -> disks.flipBit(victim);
      case TRUNCATED_FILE -> disks.truncate(victim);
      case LOST_JOURNAL_TAIL -> plots.loseJournalTail();
      case LOST_BROKER -> disks.destroy(victim);
      case NEW_BROKER -> disks.addBroker();
      case PAUSE -> machines.pause(machine);
      case SUSPENSION -> machines.suspend(machine);
      case STUTTER -> machines.stutter(machine);
      case SLOW_MACHINE -> machines.slowTasks(machine);
      case SLOW_DISK -> machines.slowDisk(machine);
      case CLOCK_JUMP -> machines.jumpClock(dice.oneIn(5) ? site : machine);
      case CLOCK_DRIFT -> machines.driftClock(dice.oneIn(5) ? site : machine);
      case CLOCK_STANDSTILL -> machines.stopClock(dice.oneIn(5) ? site : machine);
      case ISOLATION -> network.partition(machine, 1);
      case PARTITION -> network.partition(machine, dice.from(1, brokers.size() / 2));
      case MAJORITY_OF_REPLICAS_IN_MINORITY -> plots.maroonReplicas();
      case ONE_WAY_PARTITION -> network.partitionOneWay(machine);
      case CUT_PAIR -> network.cutPair(machine, other);
      case TANGLE -> network.tangle();
      case BROKEN_CONNECTIONS -> network.breakConnections(machine, dice.oneIn(3) ? site : other);
      case LOST_PACKETS -> network.losePackets(machine);
      case SLOW_NETWORK -> network.slowDown(machine);
      case LATE_FRAMES -> network.holdFrames(machine);
      case LATE_STEP -> network.holdFramesAt(dice.any(List.of(Moment.values())));
      case DUPLICATE_REQUESTS -> network.repeatRequests(machine);
      case CLIENT_CRASH -> outages.crashClient(site);
      case CLIENT_PAUSE -> machines.pause(site);
      case CLIENT_CUT -> network.cutPair(machine, site);
      case RESHAPE -> arena.sites().traffic().reshape();
    }
  }
}

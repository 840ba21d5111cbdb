package dev.keel.lab.simulation.faults;

import dev.keel.lab.sim.SimBroker;
import dev.keel.lab.traffic.Dice;
import dev.keel.simulator.Machine;
import java.util.List;

/** Turns the name of a fault into the deed. */
final class Arsenal {
  private final Arena arena;
  private final Dice dice;
  private final MachineFaults machines;
  private final NetworkFaults network;

  Arsenal(Arena arena) {
    this.arena = arena;
    this.dice = arena.dice();
    this.machines = new MachineFaults(arena);
    this.network = new NetworkFaults(arena);
  }

  /**
   * Strikes, or answers false if that would go beyond what Keel promises to survive.
   *
   * @param other a second broker, for the faults that take two
   */
  boolean strike(Fault fault, SimBroker victim, Machine other) {
    Machine machine = victim.machine();
    List<SimBroker> brokers = arena.cluster().brokers();
    Machine site = dice.any(arena.sites().machines());
    switch (fault) {
      case KILL -> machines.kill(victim);
      case POWER_CUT -> machines.cutPower(victim);
      case POWER_CUT_OF_SEVERAL ->
          brokers.stream()
              .filter(
                  broker ->
                      broker.equals(victim) || broker.machine().equals(other) || dice.oneIn(4))
              .forEach(machines::cutPower);
      case POWER_CUT_OF_ALL -> brokers.forEach(machines::cutPower);
      case FAILED_FLUSH -> machines.failFlush(victim);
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
      case ONE_WAY_PARTITION -> network.partitionOneWay(machine);
      case CUT_PAIR -> network.cutPair(machine, other);
      case TANGLE -> network.tangle();
      case BROKEN_CONNECTIONS -> network.breakConnections(machine, dice.oneIn(3) ? site : other);
      case LOST_PACKETS -> network.losePackets(machine);
      case SLOW_NETWORK -> network.slowDown(machine);
      case LATE_FRAMES -> network.holdFrames(machine);
      case DUPLICATE_REQUESTS -> network.repeatRequests(machine);
      case CLIENT_CRASH -> machines.crashClient(site);
      case CLIENT_PAUSE -> machines.pause(site);
      case CLIENT_CUT -> network.cutPair(machine, site);
      case RESHAPE -> arena.sites().traffic().reshape();
    }
    return true;
  }
}

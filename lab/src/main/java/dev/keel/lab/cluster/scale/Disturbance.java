package dev.keel.lab.cluster.scale;

import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** What goes wrong in a run at scale. */
public enum Disturbance {
  NONE,
  /** One broker in a hundred, and at least one, stops and later wakes. */
  PAUSE,
  /** The same brokers lose power for good. */
  POWER_CUT,
  /** Every broker of one zone of three loses power for good. */
  ZONE_LOSS,
  /** A quarter of the brokers are cut off from the rest. Clients reach all of them. */
  PARTITION,
  /**
   * Every packet costs so much that brokers would need twice the CPU time that they have. They keep
   * up all the same, since more frames then share a packet.
   */
  COSTLY_PACKETS,
  /** Producers send ten times the usual rate. Only disks of a limited speed make it too much. */
  OVERLOAD,
  /** A fifth of the packets between brokers are lost, and sent again. */
  PACKET_LOSS,
  /** An operator doubles the vnodes. */
  VNODE_SPLIT;

  /**
   * Begins the disturbance, and returns what ends it.
   *
   * @param cpuShare how much of its core the average broker used just before
   */
  Runnable begin(ScaleCluster cluster, ScaleLoad load, double cpuShare) {
    World world = cluster.world();
    List<Machine> all = cluster.brokers();
    return switch (this) {
      case NONE -> () -> {};
      case PAUSE -> {
        every(100, all).forEach(Machine::pause);
        yield () -> all.forEach(Machine::resume);
      }
      case POWER_CUT -> {
        every(100, all).forEach(Machine::cutPower);
        yield () -> {};
      }
      case ZONE_LOSS -> {
        SimCluster simulated = cluster.cluster();
        simulated.zoneOf(simulated.brokers().get(1)).forEach(broker -> broker.machine().cutPower());
        yield () -> {};
      }
      case VNODE_SPLIT -> {
        var doubled = cluster.cluster().admin().splitAllVnodes();
        yield () -> cluster.cluster().await(doubled);
      }
      case PARTITION -> {
        List<Machine> quarter = every(4, all);
        world.partition(quarter, all.stream().filter(other -> !quarter.contains(other)).toList());
        yield world::heal;
      }
      case OVERLOAD -> {
        double usual = load.rate();
        load.sendAt(10 * usual);
        yield () -> load.sendAt(usual);
      }
      case COSTLY_PACKETS -> {
        all.forEach(
            machine -> machine.setNetworkCost(ScaleCluster.VIRTUAL_MACHINE.times(2 / cpuShare)));
        yield () -> all.forEach(machine -> machine.setNetworkCost(ScaleCluster.VIRTUAL_MACHINE));
      }
      case PACKET_LOSS -> {
        all.forEach(
            from -> all.forEach(to -> world.losePackets(from, to, from.equals(to) ? 0 : 0.2)));
        yield world::clearDelays;
      }
    };
  }

  /** Counts in the order of names, which is the roster's. */
  private static List<Machine> every(int step, List<Machine> all) {
    List<Machine> roster = all.stream().sorted(Comparator.comparing(Machine::name)).toList();
    return IntStream.iterate(step / 2 % roster.size(), i -> i < roster.size(), i -> i + step)
        .mapToObj(roster::get)
        .toList();
  }
}

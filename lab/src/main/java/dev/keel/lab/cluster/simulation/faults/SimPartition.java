package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.checker.recording.FaultLog;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The two sides of a partition, and its entry in the history, which says what each must count. */
final class SimPartition {
  private final FaultContext context;
  private final List<Machine> near;
  private final List<Machine> far;
  private final Predicate<SimBroker> isRemoved;
  private FaultLog.Entry entry;

  SimPartition(
      FaultContext context, List<Machine> near, List<Machine> far, Predicate<SimBroker> isRemoved) {
    this.context = context;
    this.near = new ArrayList<>(near);
    this.far = new ArrayList<>(far);
    this.isRemoved = isRemoved;
    this.entry = log();
  }

  /** Puts a newcomer on either side, and gives the other. */
  List<Machine> place(Machine newcomer) {
    boolean isNear = context.random().oneIn(2);
    (isNear ? near : far).add(newcomer);
    recount();
    return isNear ? far : near;
  }

  /** A change of the roster may turn a minority into a tie, so it begins another entry. */
  void recount() {
    entry.end();
    entry = log();
  }

  void end() {
    entry.end();
  }

  private FaultLog.Entry log() {
    return context.log().partition(List.of(countedAgainst(far, near), countedAgainst(near, far)));
  }

  /**
   * A side's hosts, but for those that the other side may not count: newcomers that it has not
   * heard of, and brokers that are being removed. They are left out only down to a tie, and never
   * against a lone broker, which must refuse whoever is missing.
   */
  private List<String> countedAgainst(List<Machine> other, List<Machine> side) {
    List<SimBroker> counters = context.brokersOn(other);
    List<SimBroker> counted = context.brokersOn(side);
    List<String> hosts = new ArrayList<>(ActiveFaults.hostsOf(side));
    counted.stream()
        .filter(
            broker ->
                counters.size() > 1 && (isRemoved.test(broker) || isStranger(broker, counters)))
        .limit(Math.max(0, counted.size() - counters.size()))
        .forEach(uncounted -> hosts.remove(uncounted.toString()));
    return hosts;
  }

  private boolean isStranger(SimBroker broker, List<SimBroker> counters) {
    return context.cluster().isNewcomer(broker)
        && !counters.stream().allMatch(broker::isOnTheRosterOf);
  }
}

package dev.keel.lab.simulation.faults;

import dev.keel.lab.recording.FaultLog;
import dev.keel.lab.sim.SimBroker;
import dev.keel.lab.sim.SimCluster;
import dev.keel.lab.traffic.Dice;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import java.util.List;
import java.util.Optional;

/** What every kind of fault has to work with. */
record Arena(
    SimCluster cluster,
    Sites sites,
    Dice dice,
    Episodes episodes,
    Eavesdropper eavesdropper,
    FaultLog log,
    Chronicle chronicle) {
  World world() {
    return cluster.world();
  }

  List<Machine> brokerMachines() {
    return cluster.brokers().stream().map(SimBroker::machine).toList();
  }

  List<Machine> brokersOtherThan(Machine one) {
    return brokerMachines().stream().filter(machine -> !machine.equals(one)).toList();
  }

  Optional<SimBroker> brokerNamed(String name) {
    return cluster.brokers().stream()
        .filter(broker -> broker.machine().name().equals(name))
        .findFirst();
  }
}

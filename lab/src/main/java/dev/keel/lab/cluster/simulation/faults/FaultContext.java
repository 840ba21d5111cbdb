package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.checker.recording.FaultLog;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The cluster, clients, randomness and logs that every simulated fault works with.
 *
 * @param brokers those that have not been lost for good
 */
record FaultContext(
    SimCluster cluster,
    List<SimBroker> brokers,
    ClientHosts clientHosts,
    RandomChoices random,
    ActiveFaults activeFaults,
    MessageObserver messageObserver,
    FaultLog log,
    RunLog runLog) {
  World world() {
    return cluster.world();
  }

  List<Machine> brokerMachines() {
    return brokers.stream().map(SimBroker::machine).toList();
  }

  List<Machine> brokersOtherThan(Machine one) {
    return brokerMachines().stream().filter(machine -> !machine.equals(one)).toList();
  }

  List<SimBroker> brokersOn(List<Machine> machines) {
    return brokers.stream().filter(broker -> machines.contains(broker.machine())).toList();
  }

  Optional<SimBroker> brokerNamed(String name) {
    return brokers.stream().filter(broker -> broker.machine().name().equals(name)).findFirst();
  }

  /** Goes on, outside every loop, soon after a condition comes to hold. */
  void when(BooleanSupplier condition, Runnable next) {
    if (condition.getAsBoolean()) {
      next.run();
    } else {
      world().after(Duration.ofMillis(50), () -> when(condition, next));
    }
  }

  /** Hears of the next sighting that passes a test, if one comes in time. */
  void onMessage(Predicate<ObservedMessage> test, Duration limit, Consumer<ObservedMessage> next) {
    world().after(limit, messageObserver.awaitOne(test, next));
  }
}

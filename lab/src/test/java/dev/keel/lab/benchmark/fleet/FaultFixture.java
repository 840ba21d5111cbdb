package dev.keel.lab.benchmark.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/** A running fleet of toy servers, with the faults of a workload file under way. */
record FaultFixture(Path directory, ServerFleet fleet, List<Long> firstPids, FaultRunner runner)
    implements AutoCloseable {
  static FaultFixture play(Path directory, String faults) {
    return play(directory, faults, ScriptedOperator.steady(), () -> new long[3]);
  }

  static FaultFixture play(
      Path directory, String faults, SystemOperator operator, Supplier<long[]> sent) {
    Workload workload = ToySystem.workload(faults);
    Population population = Population.of(workload);
    ServerFleet fleet = ServerFleet.start(new ToySystem(), workload, directory);
    List<Long> pids =
        fleet.addresses().stream()
            .map(address -> Long.valueOf(ToySystem.ask(address, "write")))
            .toList();
    FaultRunner runner = new FaultRunner(fleet, operator, population, System.nanoTime(), sent);
    return new FaultFixture(directory, fleet, pids, runner);
  }

  String address(int broker) {
    return fleet.addresses().get(broker);
  }

  void awaitDeath(int broker) {
    ToySystem.await("the broker dies", () -> !ToySystem.isRunning(firstPids.get(broker)));
  }

  void awaitReturn(int broker) {
    awaitDeath(broker);
    assertThat(ToySystem.pid(address(broker))).isNotEqualTo(firstPids.get(broker));
  }

  boolean isStopped(int server) {
    return fleet.machines().get(server).serverProcess().isStopped();
  }

  /** Finishes, and gives the targets of each fault, all of which must have been applied. */
  List<List<Integer>> finishAllApplied() {
    List<FaultRunner.Applied> all = runner.finish();
    assertThat(all).allMatch(FaultRunner.Applied::applied);
    assertThat(fleet.unexpectedExits()).isEmpty();
    return all.stream().map(FaultRunner.Applied::brokers).toList();
  }

  @Override
  public void close() {
    runner.close();
    fleet.close();
  }
}

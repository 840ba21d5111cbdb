package dev.keel.lab.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.bench.system.Operator;
import dev.keel.lab.workload.Cast;
import dev.keel.lab.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/** A fleet of toy servers that are all up, with a file's faults under way. */
record Stage(Path directory, Fleet fleet, List<Long> firstPids, FaultRunner runner)
    implements AutoCloseable {
  static Stage play(Path directory, String faults) {
    return play(directory, faults, ScriptedOperator.steady(), () -> new long[3]);
  }

  static Stage play(Path directory, String faults, Operator operator, Supplier<long[]> sent) {
    Workload workload = Toy.workload(faults);
    Cast cast = Cast.of(workload);
    Fleet fleet = Fleet.start(new Toy(), workload, directory);
    List<Long> pids =
        fleet.addresses().stream().map(address -> Long.valueOf(Toy.ask(address, "write"))).toList();
    FaultRunner runner = new FaultRunner(fleet, operator, cast, System.nanoTime(), sent);
    return new Stage(directory, fleet, pids, runner);
  }

  String address(int broker) {
    return fleet.addresses().get(broker);
  }

  void awaitDeath(int broker) {
    Toy.await("the broker dies", () -> !Toy.isRunning(firstPids.get(broker)));
  }

  void awaitReturn(int broker) {
    awaitDeath(broker);
    assertThat(Toy.pid(address(broker))).isNotEqualTo(firstPids.get(broker));
  }

  boolean isStopped(int server) {
    return fleet.machines().get(server).life().isStopped();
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

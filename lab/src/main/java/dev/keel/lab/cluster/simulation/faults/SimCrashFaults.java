package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.simulator.Drive;
import dev.keel.simulator.Machine;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Faults that end a simulated process: kills, power cuts, graceful stops and failed flushes. Any
 * crash that no fault excuses fails the run.
 */
final class SimCrashFaults {
  private static final Duration FLUSH_TRAP = Duration.ofSeconds(2);

  private final FaultContext context;
  private final ActiveFaults activeFaults;
  private final Set<SimBroker> stopping = new HashSet<>();

  SimCrashFaults(FaultContext context) {
    this.context = context;
    this.activeFaults = context.activeFaults();
  }

  void kill(SimBroker broker) {
    takeDown(broker.machine(), FaultEffect.DOWN, "kill", Machine::kill, () -> start(broker));
  }

  /** It also tears what a process that was killed earlier had not flushed. */
  void cutPower(SimBroker broker) {
    takeDown(
        broker.machine(),
        FaultEffect.UNPLUGGED,
        "power cut",
        Machine::cutPower,
        () -> start(broker));
  }

  void cutPower(SimBroker broker, Duration downtime) {
    if (broker.machine().isRunning()) {
      activeFaults
          .begin(FaultEffect.UNPLUGGED, broker.machine(), "power cut")
          .undoneBy(() -> start(broker))
          .endAfter(downtime);
    }
    broker.machine().cutPower();
  }

  void stopGracefully(SimBroker broker) {
    stopAndThen(broker, "stop", Machine::kill);
  }

  void reboot(SimBroker broker) {
    stopAndThen(broker, "reboot", Machine::cutPower);
  }

  private void stopAndThen(SimBroker broker, String what, Consumer<Machine> beforeTheStart) {
    if (broker.machine().isRunning() && stopping.add(broker)) {
      activeFaults
          .begin(FaultEffect.DOWN, broker.machine(), what)
          .undoneBy(() -> stopping.remove(broker))
          .undoneBy(() -> beforeTheStart.accept(broker.machine()))
          .undoneBy(() -> start(broker))
          .endSometime();
      broker.stop();
    }
  }

  void destroy(SimBroker broker) {
    context.brokers().remove(broker);
    context.runLog().note("destroy " + broker);
    context.log().begin(FaultEffect.UNPLUGGED, List.of(broker.toString()));
    broker.machine().cutPower();
  }

  void crashClient(Machine site) {
    takeDown(
        site,
        FaultEffect.DOWN,
        "crash",
        context.random().oneIn(2) ? Machine::kill : Machine::cutPower,
        () -> context.clientHosts().start(site));
  }

  /** The broker must then stop. The fault is withdrawn if it flushes nothing. */
  void failFlush(SimBroker broker) {
    Drive drive = broker.machine().drive();
    activeFaults
        .begin(FaultEffect.HINDERED, broker.machine(), "next flush fails")
        .undoneBy(drive::cancelFlushFailure)
        .lingering(FLUSH_TRAP)
        .endAfter(FLUSH_TRAP);
    broker.onCrash(cause -> crashed(broker, cause));
    drive.failNextFlush();
  }

  void start(SimBroker broker) {
    if (!broker.machine().isRunning() && context.brokers().contains(broker)) {
      // A file that cannot be read stops a start, until an operator mends it.
      broker.machine().drive().restoreReads();
      try {
        broker.start();
      } catch (UncheckedIOException e) {
        broker.machine().kill();
        crashed(broker, e);
      }
    }
  }

  private void crashed(SimBroker broker, RuntimeException crash) {
    if (!(crash.getCause() instanceof SyncFailedException)) {
      throw crash;
    }
    activeFaults
        .begin(FaultEffect.DOWN, broker.machine(), "stop at a failed flush")
        .undoneBy(() -> start(broker))
        .endSometime();
  }

  private void takeDown(
      Machine machine, FaultEffect harm, String what, Consumer<Machine> how, Runnable start) {
    if (machine.isRunning()) {
      activeFaults.begin(harm, machine, what).undoneBy(start).endSometime();
    }
    how.accept(machine);
  }
}

package dev.keel.lab.simulation.faults;

import dev.keel.lab.history.Harm;
import dev.keel.lab.sim.SimBroker;
import dev.keel.simulator.Drive;
import dev.keel.simulator.Machine;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Processes that end, and come back. Any crash that no fault excuses fails the run. */
final class Outages {
  private static final Duration FLUSH_TRAP = Duration.ofSeconds(2);

  private final Arena arena;
  private final Episodes episodes;
  private final Set<SimBroker> stopping = new HashSet<>();

  Outages(Arena arena) {
    this.arena = arena;
    this.episodes = arena.episodes();
  }

  void kill(SimBroker broker) {
    takeDown(broker.machine(), Harm.DOWN, "kill", Machine::kill, () -> start(broker));
  }

  /** It also tears what a process that was killed earlier had not flushed. */
  void cutPower(SimBroker broker) {
    takeDown(broker.machine(), Harm.UNPLUGGED, "power cut", Machine::cutPower, () -> start(broker));
  }

  void cutPower(SimBroker broker, Duration downtime) {
    if (broker.machine().isRunning()) {
      episodes
          .begin(Harm.UNPLUGGED, broker.machine(), "power cut")
          .undoneBy(() -> start(broker))
          .endAfter(downtime);
    }
    broker.machine().cutPower();
  }

  void stopGracefully(SimBroker broker) {
    if (broker.machine().isRunning() && stopping.add(broker)) {
      episodes
          .begin(Harm.DOWN, broker.machine(), "stop")
          .undoneBy(() -> stopping.remove(broker))
          .undoneBy(broker.machine()::kill)
          .undoneBy(() -> start(broker))
          .endSometime();
      broker.stop();
    }
  }

  void destroy(SimBroker broker) {
    arena.brokers().remove(broker);
    arena.chronicle().note("destroy " + broker);
    arena.log().begin(Harm.UNPLUGGED, List.of(broker.toString()));
    broker.machine().cutPower();
  }

  void crashClient(Machine site) {
    takeDown(
        site,
        Harm.DOWN,
        "crash",
        arena.dice().oneIn(2) ? Machine::kill : Machine::cutPower,
        () -> arena.sites().start(site));
  }

  /** The broker must then stop. The fault is withdrawn if it flushes nothing. */
  void failFlush(SimBroker broker) {
    Drive drive = broker.machine().drive();
    episodes
        .begin(Harm.HINDERED, broker.machine(), "next flush fails")
        .undoneBy(drive::cancelFlushFailure)
        .lingering(FLUSH_TRAP)
        .endAfter(FLUSH_TRAP);
    broker.machine().onCrash(cause -> crashed(broker, cause));
    drive.failNextFlush();
  }

  void start(SimBroker broker) {
    if (!broker.machine().isRunning() && arena.brokers().contains(broker)) {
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
    episodes
        .begin(Harm.DOWN, broker.machine(), "stop at a failed flush")
        .undoneBy(() -> start(broker))
        .endSometime();
  }

  private void takeDown(
      Machine machine, Harm harm, String what, Consumer<Machine> how, Runnable start) {
    if (machine.isRunning()) {
      episodes.begin(harm, machine, what).undoneBy(start).endSometime();
    }
    how.accept(machine);
  }
}

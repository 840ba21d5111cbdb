package dev.keel.lab.simulation.faults;

import dev.keel.lab.history.Harm;
import dev.keel.lab.sim.SimBroker;
import dev.keel.lab.traffic.Dice;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.GroupRequest;
import dev.keel.simulator.Drive;
import dev.keel.simulator.Machine;
import java.time.Duration;
import java.util.List;

/** Faults in several steps, which chance alone would seldom put in the right order. */
record Plots(Arena arena, Outages outages, NetworkFaults network) {
  private static final Duration LONGEST = Duration.ofSeconds(2);

  /**
   * Slows the disks of a bare majority, cuts all power as soon as a client is told that something
   * is safe, and has that majority carry on alone. Whatever was promised before it was flushed is
   * gone.
   */
  void forgetOnMajority() {
    Dice dice = arena.dice();
    List<SimBroker> laggards = dice.some(arena.brokers().size() / 2 + 1, arena.brokers());
    List<Drive> drives = laggards.stream().map(broker -> broker.machine().drive()).toList();
    Episodes.Episode slow =
        arena
            .episodes()
            .begin(
                Harm.HINDERED, laggards.stream().map(SimBroker::machine).toList(), "slow flushes")
            .undoneBy(() -> drives.forEach(drive -> drive.slowFlushesBy(Duration.ZERO)));
    slow.endAfter(LONGEST);
    drives.forEach(drive -> drive.slowFlushesBy(dice.millis(100, 500)));
    arena.sites().burst();
    if (dice.oneIn(2)) {
      arena.world().after(dice.millis(5, 50), this::makeClientsResend);
    }
    Class<?> promise = dice.oneIn(3) ? GroupRequest.Commit.class : DataRequest.Produce.class;
    Runnable blackOut =
        () -> arena.world().after(dice.micros(30, 2_000), () -> blackOut(slow, laggards));
    arena
        .world()
        .after(
            dice.millis(1, 100),
            () ->
                arena.ambush(
                    seen -> seen.answers(promise),
                    LONGEST,
                    seen -> seen.sent().onArrival(blackOut)));
  }

  private void makeClientsResend() {
    for (Machine site : arena.sites().machines()) {
      arena.brokerMachines().forEach(broker -> network.breakConnections(broker, site));
    }
  }

  private void blackOut(Episodes.Episode slow, List<SimBroker> laggards) {
    if (slow.isInForce()) {
      slow.end();
      for (SimBroker broker : arena.brokers()) {
        outages.cutPower(
            broker,
            laggards.contains(broker)
                ? arena.dice().millis(5, 300)
                : arena.dice().millis(1_500, 3_000));
      }
    }
  }
}

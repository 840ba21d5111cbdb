package dev.keel.lab.simulation.faults;

import dev.keel.lab.recording.FaultLog;
import dev.keel.lab.sim.SimBroker;
import dev.keel.lab.sim.SimCluster;
import dev.keel.lab.traffic.Dice;
import dev.keel.lab.traffic.Shift;
import dev.keel.simulator.Machine;
import dev.keel.simulator.Transmission;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Decides when to strike, and at whom. */
public final class Nemesis {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  private final Arena arena;
  private final Malice malice;
  private final Dice dice;
  private final Arsenal arsenal;
  private SimBroker lastVictim;
  private boolean relented;

  public Nemesis(
      SimCluster cluster, Sites sites, FaultLog log, Chronicle chronicle, Malice malice) {
    World world = cluster.world();
    this.dice = new Dice(world.random());
    this.arena =
        new Arena(
            cluster,
            sites,
            dice,
            new Episodes(world, dice, log, chronicle),
            new Eavesdropper(world),
            log,
            chronicle);
    this.malice = malice;
    this.arsenal = new Arsenal(arena);
    this.lastVictim = cluster.brokers().getFirst();
  }

  public void begin() {
    arena.world().after(dice.gap(malice.gap()), this::act);
  }

  /** Ends every fault, and says when the last effects of them have passed. */
  public BooleanSupplier relent() {
    relented = true;
    arena.episodes().endAll();
    return arena.episodes()::havePassed;
  }

  private void act() {
    if (relented) {
      return;
    }
    if (dice.oneIn(2)) {
      lieInWait();
    } else {
      // One broker's run of bad luck finds what scattered faults do not.
      SimBroker victim = dice.oneIn(3) ? lastVictim : dice.any(arena.cluster().brokers());
      strike(victim, dice.any(arena.brokersOtherThan(victim.machine())));
    }
    begin();
  }

  private void strike(SimBroker victim, Machine other) {
    if (relented) {
      return;
    }
    Fault fault = dice.any(malice.faults());
    lastVictim = victim;
    if (arsenal.strike(fault, victim, other)) {
      arena.chronicle().count("faults", fault, 1);
    }
    if (dice.oneIn(2)) {
      burst();
    }
    // What a fault sets off, a seal or an election or a repair, is the best time for the next.
    if (dice.oneIn(2)) {
      lieInWait();
    }
  }

  private void lieInWait() {
    Moment moment = dice.any(malice.moments());
    Runnable stop =
        arena.eavesdropper().awaitOne(moment::isAt, seen -> pounce(moment, seen.sent()));
    arena.world().after(LONGEST_WAIT, stop);
    if (dice.oneIn(2)) {
      burst();
    }
  }

  /**
   * The blow falls on either end: with the frame still on its way, just after it, or a flush later.
   */
  private void pounce(Moment moment, Transmission sent) {
    List<String> ends = dice.some(2, List.of(sent.from(), sent.to()));
    List<SimBroker> brokers =
        ends.stream().flatMap(end -> arena.brokerNamed(end).stream()).toList();
    SimBroker victim = brokers.getFirst();
    Machine other =
        brokers.getLast().equals(victim)
            ? dice.any(arena.brokersOtherThan(victim.machine()))
            : brokers.getLast().machine();
    Duration delay = dice.oneIn(2) ? dice.micros(300, 600) : dice.micros(1, 20_000);
    arena.chronicle().count("ambushes", moment, 1);
    arena
        .chronicle()
        .note("ambush in " + delay + " at " + moment + " from " + sent.from() + " to " + sent.to());
    arena.world().after(delay, () -> strike(victim, other));
  }

  private void burst() {
    arena.sites().shifts().forEach(Shift::burst);
  }
}

package dev.keel.lab.simulation.faults;

import dev.keel.lab.recording.FaultLog;
import dev.keel.lab.sim.SimBroker;
import dev.keel.lab.sim.SimCluster;
import dev.keel.lab.traffic.Dice;
import dev.keel.simulator.Machine;
import dev.keel.simulator.Transmission;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Decides when to strike, and at whom. */
public final class Nemesis {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);
  private static final Duration CALM = Duration.ofMillis(5_500);

  private final Arena arena;
  private final Malice malice;
  private final Dice dice;
  private final Truce truce;
  private final Casualty casualty;
  private final Arsenal arsenal;
  private SimBroker lastVictim;

  public Nemesis(
      SimCluster cluster, Sites sites, FaultLog log, Chronicle chronicle, Malice malice) {
    World world = cluster.world();
    this.dice = new Dice(world.random());
    this.arena =
        new Arena(
            cluster,
            new ArrayList<>(cluster.brokers()),
            sites,
            dice,
            new Episodes(world, () -> malice.temper().drawDuration(dice), log, chronicle),
            new Eavesdropper(world),
            log,
            chronicle);
    this.malice = malice;
    this.truce = new Truce(arena);
    this.casualty = new Casualty(arena);
    this.arsenal = new Arsenal(arena, truce, casualty);
    this.lastVictim = cluster.brokers().getFirst();
  }

  public void begin() {
    arena.world().after(dice.gap(malice.gap()), this::act);
  }

  /** Ends every fault, and says when the last effects of them have passed. */
  public BooleanSupplier relent() {
    arena.episodes().conclude();
    return () -> arena.episodes().havePassed() && !truce.isCalled();
  }

  /** Takes note that the cluster has healed. */
  public void concede() {
    casualty.checkThatNoSoundDiskWasDisowned();
    casualty.close();
  }

  private void act() {
    if (arena.episodes().areOver()) {
      return;
    }
    if (dice.oneIn(2)) {
      lieInWait();
    } else {
      // One broker's run of bad luck finds what scattered faults do not.
      SimBroker victim = dice.oneIn(3) ? lastVictim : dice.any(arena.brokers());
      strike(victim, dice.any(arena.brokersOtherThan(victim.machine())));
    }
    if (malice.temper() == Temper.GENTLE) {
      arena
          .world()
          .after(
              LONGEST_WAIT.plusMillis(100),
              () ->
                  arena.when(
                      arena.episodes()::havePassed, () -> arena.world().after(CALM, this::begin)));
    } else {
      begin();
    }
  }

  private void strike(SimBroker victim, Machine other) {
    Fault fault = dice.any(malice.faults());
    if (arena.episodes().areOver()
        || !arena.brokers().contains(victim)
        || !arsenal.permits(fault)) {
      return;
    }
    lastVictim = victim;
    arsenal.strike(fault, victim, other);
    arena.chronicle().count("faults", fault, 1);
    if (dice.oneIn(2)) {
      arena.sites().burst();
    }
    if (dice.oneIn(5)) {
      arena.sites().traffic().reshape();
    }
    // What a fault sets off, a seal or an election or a repair, is the best time for the next.
    if (malice.temper() != Temper.GENTLE && dice.oneIn(2)) {
      lieInWait();
    }
  }

  private void lieInWait() {
    Moment moment = dice.any(malice.moments());
    arena.ambush(moment::isAt, LONGEST_WAIT, seen -> pounce(moment, seen.sent()));
    if (dice.oneIn(2)) {
      arena.sites().burst();
    }
  }

  /**
   * The blow falls on either end: with the frame still on its way, just after it, or a flush later.
   */
  private void pounce(Moment moment, Transmission sent) {
    List<String> ends = dice.some(2, List.of(sent.from(), sent.to()));
    List<SimBroker> brokers =
        ends.stream().flatMap(end -> arena.brokerNamed(end).stream()).toList();
    if (brokers.isEmpty()) {
      return;
    }
    SimBroker victim = brokers.getFirst();
    Machine other =
        brokers.getLast().equals(victim)
            ? dice.any(arena.brokersOtherThan(victim.machine()))
            : brokers.getLast().machine();
    Duration delay = dice.oneIn(2) ? dice.micros(1, 100) : dice.micros(100, 30_000);
    boolean letsArrive = !dice.oneIn(4);
    arena.chronicle().count("ambushes", moment, 1);
    arena
        .chronicle()
        .note("ambush in " + delay + " at " + moment + " from " + sent.from() + " to " + sent.to());
    Runnable blow = () -> arena.world().after(delay, () -> strike(victim, other));
    if (letsArrive) {
      sent.onArrival(blow);
    } else {
      blow.run();
    }
  }
}

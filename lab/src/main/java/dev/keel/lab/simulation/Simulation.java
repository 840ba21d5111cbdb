package dev.keel.lab.simulation;

import dev.keel.lab.history.History;
import dev.keel.lab.history.Verdict;
import dev.keel.lab.recording.Recorder;
import dev.keel.lab.sim.SimBroker;
import dev.keel.lab.sim.SimCluster;
import dev.keel.lab.simulation.faults.Chronicle;
import dev.keel.lab.simulation.faults.Nemesis;
import dev.keel.lab.simulation.faults.Sites;
import dev.keel.lab.traffic.Dice;
import dev.keel.lab.traffic.Shift;
import dev.keel.lab.traffic.Traffic;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One seed's run: a storm, then healing, then the demand that everything is there and moves on. */
public final class Simulation {
  private static final Duration GLANCE = Duration.ofMillis(20);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int SEEDS_PER_FULL_DISK_DRILL = 50;

  private final long seed;
  private final Scenario scenario;
  private final World world;
  private final Recorder recorder;
  private final Chronicle chronicle;

  /** {@code timeline} is told of each fault and each phase, as it comes. */
  public Simulation(long seed, Consumer<String> timeline) {
    this.seed = seed;
    this.world = new World(seed);
    this.scenario = Scenario.draw(new Dice(world.random()));
    this.recorder = new Recorder(() -> world.now().toNanos());
    this.chronicle = new Chronicle(timeline);
  }

  public World world() {
    return world;
  }

  /** All that was recorded, whether or not the run got to its end. */
  public History history() {
    return recorder.history();
  }

  public Report run() {
    List<Report.Breach> breaches = new ArrayList<>();
    try {
      SimCluster cluster = play();
      Verdict verdict = history().check();
      verdict.reached().forEach((reached, times) -> chronicle.count("reached", reached, times));
      verdict
          .violations()
          .forEach(
              found ->
                  breaches.add(
                      new Report.Breach(seed, found.promise() + ": " + found.evidence(), null)));
      if (seed % SEEDS_PER_FULL_DISK_DRILL == 0) {
        chronicle.note("filling every disk");
        new FullDiskDrill(cluster).run();
      } else {
        new MajorityLoss(cluster, chronicle).play();
      }
    } catch (RuntimeException | AssertionError e) {
      breaches.add(new Report.Breach(seed, String.valueOf(e.getMessage()), e));
    }
    return new Report(1, world.now(), world.traceHash(), breaches, chronicle.counts());
  }

  private SimCluster play() {
    chronicle.note(scenario.toString());
    SimCluster cluster =
        new SimCluster(world, scenario.brokers(), scenario.vnodes(), scenario.terrain().storage());
    scenario.terrain().impose(cluster);
    Sites sites = new Sites(cluster, recorder, scenario.mix());
    Traffic traffic = sites.traffic();
    await("the topics exist", traffic.createTopics());
    recorder.faults().serving(cluster.brokers().stream().map(SimBroker::toString).toList());

    traffic.begin();
    scenario.sites().forEach(sites::open);
    Nemesis nemesis = new Nemesis(cluster, sites, recorder.faults(), chronicle, scenario.malice());
    nemesis.begin();
    world.runFor(scenario.storm());

    BooleanSupplier faultsHavePassed = nemesis.relent();
    await("the operator is done", traffic.calm());
    await("the faults have passed", faultsHavePassed);
    await("every produce is answered", () -> sites.shifts().stream().allMatch(Shift::isIdle));
    awaitRepairs(cluster);
    nemesis.concede();
    recorder.faults().healed(scenario.mix().groups());
    await("every group has billed all", traffic.drain());
    await("every reader has read all", () -> sites.shifts().stream().allMatch(Shift::hasReadAll));
    await("the audit has read all", traffic.audit());
    chronicle.note("comparing the copies");
    scenario.mix().topics().keySet().forEach(new Inspection(cluster)::inspect);
    return cluster;
  }

  private void awaitRepairs(SimCluster cluster) {
    chronicle.note("waiting until every replica is whole");
    cluster.awaitStatus(status -> status.isServing() && status.underReplicated() == 0);
  }

  private void await(String what, BooleanSupplier condition) {
    chronicle.note("waiting until " + what);
    Duration deadline = world.now().plus(PATIENCE);
    while (!condition.getAsBoolean()) {
      if (world.now().compareTo(deadline) > 0) {
        throw new AssertionError("Still waiting, after " + PATIENCE + ", until " + what + ".");
      }
      world.runFor(GLANCE);
    }
  }
}

package dev.keel.lab.cluster.simulation;

import dev.keel.client.internal.admin.ClusterStatus;
import dev.keel.lab.checker.History;
import dev.keel.lab.checker.LivenessDeadlines;
import dev.keel.lab.checker.Verdict;
import dev.keel.lab.checker.recording.HistoryRecorder;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.simulation.faults.ClientHosts;
import dev.keel.lab.cluster.simulation.faults.FaultCase;
import dev.keel.lab.cluster.simulation.faults.RandomAccessTokens;
import dev.keel.lab.cluster.simulation.faults.RandomTopicChanges;
import dev.keel.lab.cluster.simulation.faults.RandomVnodeSplits;
import dev.keel.lab.cluster.simulation.faults.RunLog;
import dev.keel.lab.cluster.simulation.faults.SimNemesis;
import dev.keel.lab.cluster.traffic.HostClients;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.lab.cluster.traffic.Traffic;
import dev.keel.protocol.Mark;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.topic.OrphanedTail;
import dev.keel.simulator.ReachedMarks;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One seed's run: traffic under faults, then healing, then the checks of safety and progress. */
public final class Simulation {
  /** As {@code minBrokers}, it leaves the size to the seed. */
  public static final int FEWEST_BROKERS = 3;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(40);
  private static final int SEEDS_PER_FULL_CLUSTER_CHECK = 50;
  private static final int SEEDS_PER_RUN_WITH_ACCESS_TOKENS = 7;

  private final long seed;
  private final int minBrokers;
  private final SeedPlan scenario;
  private final World world;
  private final HistoryRecorder recorder;
  private final RunLog runLog;
  private final List<SimulationReport.Breach> breaches = new ArrayList<>();

  /** {@code timeline} is told of each fault and each phase, as it comes. */
  public Simulation(long seed, int minBrokers, Consumer<String> timeline) {
    this.seed = seed;
    this.minBrokers = minBrokers;
    this.world = new World(seed);
    this.scenario = SeedPlan.draw(new RandomChoices(world.random()), minBrokers);
    this.recorder = new HistoryRecorder(() -> world.now().toNanos());
    this.runLog = new RunLog(timeline);
  }

  public World world() {
    return world;
  }

  /** All that was recorded, whether or not the run got to its end. */
  public History history() {
    return recorder.history();
  }

  public SimulationReport run() {
    var marks = new ReachedMarks();
    try {
      runLog.note(scenario.toString());
      SimCluster cluster = newCluster();
      playLastActs(cluster, play(cluster));
    } catch (RuntimeException | AssertionError e) {
      breaches.add(
          new SimulationReport.Breach(seed, minBrokers, String.valueOf(e.getMessage()), e));
    }
    for (Mark mark : Mark.values()) {
      runLog.count(SimulationReport.MARKS, mark, marks.times(mark));
    }
    return new SimulationReport(1, world.now(), world.traceHash(), breaches, runLog.counts());
  }

  private SimCluster newCluster() {
    SimCluster cluster =
        new SimCluster(
            world,
            scenario.brokers(),
            scenario.brokers(),
            scenario.zones(),
            scenario.vnodes(),
            scenario.hardwareProfile().storage(),
            seed % SEEDS_PER_RUN_WITH_ACCESS_TOKENS == 1
                ? AccessSecret.generate(AccessSecret.BOOTSTRAP_ID, world.random())
                : null);
    scenario.hardwareProfile().impose(cluster);
    return cluster;
  }

  private AuditedState play(SimCluster cluster) {
    SurplusCase.count(world, runLog);
    ClientHosts clientHosts = new ClientHosts(cluster, recorder, scenario.mix());
    Traffic traffic = clientHosts.traffic();
    await("the topics exist", traffic.createTopics());
    var topicChanges = new RandomTopicChanges(cluster, scenario.nemesisProfile(), runLog);
    recorder.faults().serving(cluster.brokers().stream().map(SimBroker::toString).toList());

    traffic.begin();
    scenario.sites().forEach(clientHosts::open);
    var vnodeSplits = new RandomVnodeSplits(cluster, scenario.mix(), runLog);
    SimNemesis nemesis =
        new SimNemesis(
            cluster,
            clientHosts,
            recorder.faults(),
            runLog,
            scenario.nemesisProfile(),
            vnodeSplits);
    nemesis.begin();
    vnodeSplits.begin();
    topicChanges.begin();
    var accessTokens = new RandomAccessTokens(cluster, runLog);
    accessTokens.begin();
    world.runFor(scenario.faultPhase());

    BooleanSupplier faultsHavePassed = nemesis.endFaults();
    BooleanSupplier tokenChangesAreAnswered = accessTokens.end();
    BooleanSupplier topicChangesAreAnswered = topicChanges.end();
    await("the vnode splits are answered", vnodeSplits.end());
    await("the operator is done", traffic.calm());
    await("the faults have passed", faultsHavePassed);
    await("the changes of a topic are answered", topicChangesAreAnswered);
    await("the changes of access tokens are answered", tokenChangesAreAnswered);
    await(
        "every produce is answered",
        () -> clientHosts.hostClients().stream().allMatch(HostClients::isIdle));
    awaitRepairs(cluster);
    nemesis.onHealed();
    recorder.faults().healed(scenario.mix().groups());
    await("every group has billed all", traffic.drain());
    await(
        "every reader has read all",
        () -> clientHosts.hostClients().stream().allMatch(HostClients::hasReadAll));
    await("the audit has read all", traffic.audit());
    SnapshotCase.count(cluster.brokers().getFirst(), runLog);
    traffic.handlerCases().forEach((reached, times) -> runLog.count("handlers", reached, times));
    accessTokens.check();
    checkCopies(cluster);
    cluster.brokers().forEach(this::countStorageCases);

    var audited = new AuditedState(cluster, recorder, traffic.topics(), scenario.mix().groups());
    cutAllPower(cluster);
    audited.checkAfter("the last power cut");
    awaitRepairs(cluster);
    nemesis.onHealed();
    topicChanges.check();
    accessTokens.check();
    checkCopies(cluster);
    checkHistory();
    return audited;
  }

  /** The audit may have been served from memory, so it does not show what a start can rebuild. */
  private void cutAllPower(SimCluster cluster) {
    runLog.note("cutting all power");
    runLog.count(FaultCase.LAST_POWER_CUT);
    List<SimBroker> running =
        cluster.brokers().stream().filter(broker -> broker.machine().isRunning()).toList();
    running.forEach(broker -> broker.machine().cutPower());
    running.forEach(SimBroker::start);
    cluster.awaitStatus(ClusterStatus::isServing, LivenessDeadlines.KEEL.recovery());
  }

  private void checkHistory() {
    Verdict verdict = history().check();
    verdict.reached().forEach((reached, times) -> runLog.count("reached", reached, times));
    verdict.violations().stream()
        .map(found -> found.promise() + ": " + found.evidence())
        .forEach(
            evidence ->
                breaches.add(new SimulationReport.Breach(seed, minBrokers, evidence, null)));
  }

  /** Faults that are too large to be mixed with the others. */
  private void playLastActs(SimCluster cluster, AuditedState audited) {
    if (seed % SEEDS_PER_FULL_CLUSTER_CHECK == 0) {
      runLog.note("filling every disk");
      runLog.count(FaultCase.EVERY_DISK_FILLED);
      new FullClusterCheck(cluster).run();
      audited.checkAfter("every disk was filled");
      return;
    }
    if (new ZoneLoss(cluster, runLog).play()) {
      audited.checkAfter("the loss of a zone");
      checkCopies(cluster);
    }
    if (new MajorityLoss(cluster, runLog).play()) {
      audited.checkAfter("the loss of two disks");
    }
  }

  private void countStorageCases(SimBroker broker) {
    StorageCase.count(broker, scenario.hardwareProfile(), runLog);
    runLog.count(FaultCase.WRITE_FAILED_FOR_SPACE, broker.machine().drive().writesFailedForSpace());
  }

  private void checkCopies(SimCluster cluster) {
    checkNoTailIsListed(cluster);
    runLog.note("comparing the copies");
    scenario.mix().topics().keySet().forEach(new ReplicaComparison(cluster, runLog)::inspect);
  }

  private void awaitRepairs(SimCluster cluster) {
    runLog.note("waiting until every replica is whole");
    cluster.awaitStatus(
        status -> status.isServing() && status.underReplicated() == 0, REPAIR_TIMEOUT);
  }

  /** No acknowledged record has been sealed out, so any tail that is listed is a false alarm. */
  private static void checkNoTailIsListed(SimCluster cluster) {
    List<OrphanedTail> tails = cluster.awaitStatus(ClusterStatus::isServing).orphanedTails();
    if (!tails.isEmpty()) {
      throw new AssertionError("The status lists false orphaned tails: " + tails);
    }
  }

  private void await(String what, BooleanSupplier condition) {
    runLog.note("waiting until " + what);
    Duration deadline = world.now().plus(TIMEOUT);
    while (!condition.getAsBoolean()) {
      if (world.now().compareTo(deadline) > 0) {
        throw new AssertionError("Still waiting, after " + TIMEOUT + ", until " + what + ".");
      }
      world.runFor(POLL_INTERVAL);
    }
  }
}

package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.checker.recording.FaultLog;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.lab.cluster.traffic.AdmissionLog;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.lab.fault.FaultKind;
import dev.keel.simulator.Machine;
import dev.keel.simulator.Transmission;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Chooses when to inject a fault into the simulated cluster, and into which broker. */
public final class SimNemesis {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);
  private static final Duration CALM = Duration.ofMillis(5_500);

  private final FaultContext context;
  private final NemesisProfile nemesisProfile;
  private final RandomChoices random;
  private final DiskDamageLimit diskDamageLimit;
  private final FaultDispatcher faultDispatcher;
  private final RandomVnodeSplits vnodeSplits;
  private SimBroker lastVictim;

  public SimNemesis(
      SimCluster cluster,
      ClientHosts clientHosts,
      FaultLog log,
      RunLog runLog,
      NemesisProfile nemesisProfile,
      RandomVnodeSplits vnodeSplits) {
    World world = cluster.world();
    this.random = new RandomChoices(world.random());
    this.context =
        new FaultContext(
            cluster,
            new ArrayList<>(cluster.brokers()),
            clientHosts,
            random,
            new ActiveFaults(
                world, () -> nemesisProfile.faultPacing().drawDuration(random), log, runLog),
            new MessageObserver(world),
            log,
            runLog);
    this.nemesisProfile = nemesisProfile;
    this.vnodeSplits = vnodeSplits;
    this.diskDamageLimit = new DiskDamageLimit(context);
    this.faultDispatcher = new FaultDispatcher(context, diskDamageLimit);
    this.lastVictim = cluster.brokers().getFirst();
  }

  public void begin() {
    if (nemesisProfile.faults().contains(FaultKind.ROLL_BACK)) {
      context.brokers().forEach(faultDispatcher::takeSnapshot);
    }
    watchAdmissions(new AdmissionLog(context.cluster().admin(), context.log()));
    actAfterAGap();
  }

  private void watchAdmissions(AdmissionLog admissions) {
    for (SimBroker broker : context.brokers()) {
      broker
          .view()
          .ifPresent(
              view ->
                  view.map()
                      .brokerNamed(broker.id())
                      .ifPresent(self -> admissions.noteTenure(self, view.tenureOf(self.disk()))));
    }
    admissions.poll();
    context.world().after(BETWEEN_LOOKS, () -> watchAdmissions(admissions));
  }

  private void actAfterAGap() {
    context.world().after(random.gap(nemesisProfile.gap()), this::act);
  }

  /** Ends every fault, and says when the last effects of them have passed. */
  public BooleanSupplier endFaults() {
    context.activeFaults().conclude();
    return () -> context.activeFaults().havePassed() && !faultDispatcher.isDraining();
  }

  /** Takes note that the cluster has healed. */
  public void onHealed() {
    diskDamageLimit.checkNoSoundDiskWasQuarantined();
    diskDamageLimit.close();
  }

  private void act() {
    if (context.activeFaults().areOver()) {
      return;
    }
    if (random.oneIn(2)) {
      awaitTrigger();
    } else {
      // One broker's run of bad luck finds what scattered faults do not.
      SimBroker victim = random.oneIn(3) ? lastVictim : random.any(context.brokers());
      inject(victim, random.any(context.brokersOtherThan(victim.machine())));
    }
    if (nemesisProfile.faultPacing() == FaultPacing.ONE_AT_A_TIME) {
      context
          .world()
          .after(
              LONGEST_WAIT.plusMillis(100),
              () ->
                  context.when(
                      context.activeFaults()::havePassed,
                      () -> context.world().after(CALM, this::actAfterAGap)));
    } else {
      actAfterAGap();
    }
  }

  private void inject(SimBroker victim, Machine other) {
    FaultKind fault = random.any(nemesisProfile.faults());
    if (context.activeFaults().areOver()
        || !context.brokers().contains(victim)
        || !faultDispatcher.permits(fault)) {
      return;
    }
    lastVictim = victim;
    faultDispatcher.inject(fault, victim, other);
    if (nemesisProfile.faults().contains(FaultKind.ROLL_BACK)) {
      // Of a broker that is stopped, starting, being admitted or repairing another, as it comes.
      SimBroker copied = random.oneIn(2) ? victim : random.any(context.brokers());
      context.world().after(random.millis(1, 5_000), () -> faultDispatcher.takeSnapshot(copied));
    }
    context.runLog().count("faults", fault, 1);
    if (random.oneIn(2)) {
      context.clientHosts().burst();
    }
    if (random.oneIn(5)) {
      context.clientHosts().traffic().reshape();
    }
    // What a fault sets off, a seal or an election or a repair, is the best time for the next.
    if (nemesisProfile.faultPacing() != FaultPacing.ONE_AT_A_TIME && random.oneIn(2)) {
      awaitTrigger();
    }
  }

  private void awaitTrigger() {
    FaultTrigger trigger = random.any(nemesisProfile.triggers());
    context.onMessage(trigger::isAt, LONGEST_WAIT, seen -> injectAtTrigger(trigger, seen.sent()));
    if (trigger.needsVnodeSplit()) {
      vnodeSplits.splitOne();
    }
    if (random.oneIn(2)) {
      context.clientHosts().burst();
    }
  }

  /**
   * The fault falls on either end: with the frame still on its way, just after it, or a flush
   * later.
   */
  private void injectAtTrigger(FaultTrigger trigger, Transmission sent) {
    List<String> ends = random.some(2, List.of(sent.from(), sent.to()));
    List<SimBroker> brokers =
        ends.stream().flatMap(end -> context.brokerNamed(end).stream()).toList();
    if (brokers.isEmpty()) {
      return;
    }
    SimBroker victim = brokers.getFirst();
    Machine other =
        brokers.getLast().equals(victim)
            ? random.any(context.brokersOtherThan(victim.machine()))
            : brokers.getLast().machine();
    Duration delay = random.oneIn(2) ? random.micros(1, 100) : random.micros(100, 30_000);
    boolean letsArrive = !random.oneIn(4);
    context.runLog().count("ambushes", trigger, 1);
    context
        .runLog()
        .note(
            "ambush in " + delay + " at " + trigger + " from " + sent.from() + " to " + sent.to());
    Runnable injection = () -> context.world().after(delay, () -> inject(victim, other));
    if (letsArrive) {
      sent.onArrival(injection);
    } else {
      injection.run();
    }
  }
}

package dev.keel.lab.cluster.chaos;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.keel.KeelSystem;
import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.LivenessDeadlines;
import dev.keel.lab.checker.recording.FaultLog;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.lab.fault.FaultKind;
import dev.keel.protocol.cluster.DiskId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Chooses and injects the faults of a chaos run. Kinds are dealt from a shuffled deck, so that even
 * a short run meets many. While one fault is in force, another may strike.
 */
final class ChaosNemesis {
  /**
   * Only the loss of one broker, from a cluster that had settled, is held to the short deadlines.
   */
  private static final List<FaultKind> LOSSES =
      List.of(FaultKind.KILL, FaultKind.RESTART, FaultKind.PAUSE, FaultKind.ISOLATE);

  private static final Duration QUIET_PERIOD = Duration.ofSeconds(16);
  private static final int QUIET_PERIOD_ONE_IN = 8;

  private final ServerFleet fleet;
  private final List<FaultKind> faultKinds;
  private final RandomChoices random;
  private final Consumer<String> progress;
  private final Deque<FaultKind> deck = new ArrayDeque<>();
  private final Map<FaultKind, Integer> done = new EnumMap<>(FaultKind.class);

  ChaosNemesis(
      ServerFleet fleet,
      List<FaultKind> faultKinds,
      RandomChoices random,
      Consumer<String> progress) {
    this.fleet = fleet;
    this.faultKinds = faultKinds;
    this.random = random;
    this.progress = progress;
  }

  Map<FaultKind, Integer> done() {
    return new EnumMap<>(done);
  }

  /** With {@code eachOnce} it goes on, if need be, until every kind has been done. */
  void injectFor(Duration length, boolean eachOnce, RoundContext context) {
    Deadline end = Deadline.after(length);
    while (!end.hasPassed() || (eachOnce && !done.keySet().containsAll(faultKinds))) {
      List<FaultKind> losses = LOSSES.stream().filter(faultKinds::contains).toList();
      if (random.oneIn(QUIET_PERIOD_ONE_IN) && !losses.isEmpty() && !end.hasPassed()) {
        context.waiter().pass(QUIET_PERIOD);
        inject(
            random.any(losses),
            context,
            () -> context.waiter().pass(LivenessDeadlines.KEEL.settling()));
      }
      context.waiter().pass(random.millis(300, 4_000));
      if (deck.isEmpty()) {
        deck.addAll(random.some(faultKinds.size(), faultKinds));
      }
      FaultKind first = deck.removeFirst();
      inject(first, context, () -> maybeOverlap(first, context));
    }
  }

  private void maybeOverlap(FaultKind first, RoundContext context) {
    FaultKind second = random.any(faultKinds);
    if (random.oneIn(2)
        && ChaosFaults.mayOverlap(first, second)
        && !processes(context).running().isEmpty()) {
      context.waiter().pass(random.millis(20, 1_500));
      inject(second, context, () -> {});
    }
  }

  private void inject(FaultKind kind, RoundContext context, Runnable also) {
    BrokerProcesses processes = processes(context);
    List<Integer> victims = chooseVictims(kind, processes.running(), context);
    Duration length = ChaosFaults.length(kind, random);
    progress.accept("%s %s for %d ms".formatted(kind, victims, length.toMillis()));
    done.merge(kind, 1, Integer::sum);
    Runnable meanwhile =
        () -> {
          Deadline end = Deadline.after(length);
          also.run();
          context.waiter().until("the fault was over", end::hasPassed);
        };
    ChaosProcessFaults signals = new ChaosProcessFaults(processes, context.log(), random);
    Supplier<ChaosNetworkFaults> cuts =
        () -> new ChaosNetworkFaults(fleet.namespaces(), context.log(), random);
    switch (kind) {
      case KILL, KILL_SEVERAL, KILL_ALL -> signals.kill(victims, meanwhile);
      case RESTART -> signals.restart(victims, meanwhile);
      case REBOOT -> signals.restart(victims, signals.losingMemory(victims, meanwhile));
      case POWER_CUT, POWER_CUT_OF_ALL ->
          signals.kill(victims, signals.losingMemory(victims, meanwhile));
      case PAUSE -> signals.pause(victims, meanwhile);
      case STUTTER -> signals.stutter(victims, length);
      case ISOLATE, PARTITION -> cuts.get().partition(victims, meanwhile);
      case ONE_WAY_PARTITION -> cuts.get().partitionOneWay(victims, meanwhile);
      case PARTIAL_PARTITION -> cuts.get().partitionPartially(victims.getFirst(), meanwhile);
      case ISOLATE_CLIENTS -> cuts.get().isolateClients(meanwhile);
      case WIPE,
          ROLL_BACK,
          LONG_OUTAGE,
          FLIP_BIT,
          TRUNCATE,
          FAULTS_DURING_REPAIR,
          WIPE_AFTER_REPAIR ->
          damageDisk(
              kind,
              new ChaosDiskFaults(victims.getFirst(), signals, context.health(), random, progress),
              context,
              meanwhile);
      default -> throw ChaosFaults.unsupported(kind);
    }
    progress.accept(kind + " is over");
  }

  private void damageDisk(
      FaultKind kind, ChaosDiskFaults disk, RoundContext context, Runnable meanwhile) {
    String broker = KeelSystem.idOf(disk.victim());
    context.health().awaitWhole();
    DiskId old = context.health().awaitDisk(broker);
    FaultLog.Entry fault = context.log().begin(FaultEffect.DISK, List.of(broker));
    switch (kind) {
      case WIPE -> disk.wipe(old, meanwhile);
      case ROLL_BACK -> disk.rollBack(old, meanwhile);
      case LONG_OUTAGE -> disk.longOutage(old, meanwhile);
      case FAULTS_DURING_REPAIR ->
          repairs(disk, context).injectDuringRepair(old, isCut -> injectSeveral(isCut, context));
      case WIPE_AFTER_REPAIR -> repairs(disk, context).wipeAfterRepair(old);
      case FLIP_BIT -> disk.corrupt(damageSite -> damageSite.flipBit(random.from(0, 7)));
      default -> disk.corrupt(DamageSite::truncate);
    }
    fault.end();
    disk.deleteQuarantinedFiles();
  }

  private ChaosRepairFaults repairs(ChaosDiskFaults disk, RoundContext context) {
    return new ChaosRepairFaults(
        disk,
        ChaosFaults.needCuts(faultKinds)
            ? () -> new ChaosNetworkFaults(fleet.namespaces(), context.log(), random)
            : null);
  }

  /** Faults of processes, whether or not they were asked for, and those cuts that were. */
  private void injectSeveral(boolean isCut, RoundContext context) {
    List<FaultKind> kinds =
        ChaosFaults.KINDS.stream()
            .filter(
                kind ->
                    ChaosFaults.PROCESS.contains(kind)
                        || (ChaosFaults.NETWORK.contains(kind)
                            && !isCut
                            && faultKinds.contains(kind)))
            .toList();
    for (int left = random.from(1, 3); left > 0; left--) {
      context.waiter().pass(random.millis(5, 1_000));
      inject(random.any(kinds), context, () -> {});
    }
  }

  private List<Integer> chooseVictims(FaultKind kind, List<Integer> running, RoundContext context) {
    int minority = Math.min(running.size(), fleet.machines().size() / 2);
    return switch (kind) {
      case KILL_ALL, POWER_CUT_OF_ALL -> running;
      case KILL_SEVERAL ->
          random.some(Math.min(running.size(), random.from(2, minority + 2)), running);
      case PARTITION -> random.some(random.from(Math.max(1, minority - 1), minority), running);
      case ONE_WAY_PARTITION -> random.some(random.from(1, minority), running);
      case PAUSE, ISOLATE -> List.of(coordinator(running, context));
      case KILL,
          RESTART,
          REBOOT,
          POWER_CUT,
          STUTTER,
          PARTIAL_PARTITION,
          WIPE,
          ROLL_BACK,
          LONG_OUTAGE,
          FLIP_BIT,
          TRUNCATE,
          FAULTS_DURING_REPAIR,
          WIPE_AFTER_REPAIR ->
          random.some(1, running);
      case ISOLATE_CLIENTS -> List.of();
      default -> throw ChaosFaults.unsupported(kind);
    };
  }

  /** Or any broker, if the cluster cannot say in time. */
  private int coordinator(List<Integer> running, RoundContext context) {
    int any = random.any(running);
    Optional<String> found = context.health().coordinatorOf(random.any(context.groups()));
    return running.stream()
        .filter(broker -> found.equals(Optional.of(KeelSystem.idOf(broker))))
        .findFirst()
        .orElse(any);
  }

  private BrokerProcesses processes(RoundContext context) {
    return new BrokerProcesses(fleet, context.waiter());
  }
}

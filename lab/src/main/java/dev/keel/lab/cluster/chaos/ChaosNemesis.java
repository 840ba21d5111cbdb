package dev.keel.lab.cluster.chaos;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.keel.KeelSystem;
import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.LivenessDeadlines;
import dev.keel.lab.checker.recording.FaultLog;
import dev.keel.lab.cluster.traffic.RandomChoices;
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
import java.util.stream.Stream;

/**
 * Chooses what goes wrong next. Kinds are dealt from a shuffled deck, so that even a short run
 * meets many. While one fault is in force, another may strike.
 */
final class ChaosNemesis {
  /**
   * Only the loss of one broker, from a cluster that had settled, is held to the short deadlines.
   */
  private static final List<Mishap> LOSSES =
      List.of(Mishap.KILL, Mishap.RESTART, Mishap.PAUSE, Mishap.ISOLATE);

  private static final Duration LULL = Duration.ofSeconds(16);
  private static final int LULL_ONE_IN = 8;

  private final ServerFleet fleet;
  private final List<Mishap> mishaps;
  private final RandomChoices random;
  private final Consumer<String> narrator;
  private final Deque<Mishap> deck = new ArrayDeque<>();
  private final Map<Mishap, Integer> done = new EnumMap<>(Mishap.class);

  ChaosNemesis(
      ServerFleet fleet, List<Mishap> mishaps, RandomChoices random, Consumer<String> narrator) {
    this.fleet = fleet;
    this.mishaps = mishaps;
    this.random = random;
    this.narrator = narrator;
  }

  Map<Mishap, Integer> done() {
    return new EnumMap<>(done);
  }

  /** With {@code eachOnce} it goes on, if need be, until every kind has been done. */
  void strikeFor(Duration length, boolean eachOnce, RoundContext context) {
    Deadline end = Deadline.after(length);
    while (!end.hasPassed() || (eachOnce && !done.keySet().containsAll(mishaps))) {
      List<Mishap> losses = LOSSES.stream().filter(mishaps::contains).toList();
      if (random.oneIn(LULL_ONE_IN) && !losses.isEmpty() && !end.hasPassed()) {
        context.waiter().pass(LULL);
        strike(
            random.any(losses),
            context,
            () -> context.waiter().pass(LivenessDeadlines.KEEL.settling()));
      }
      context.waiter().pass(random.millis(300, 4_000));
      if (deck.isEmpty()) {
        deck.addAll(random.some(mishaps.size(), mishaps));
      }
      Mishap first = deck.removeFirst();
      strike(first, context, () -> perhapsAlso(first, context));
    }
  }

  private void perhapsAlso(Mishap first, RoundContext context) {
    Mishap second = random.any(mishaps);
    if (random.oneIn(2) && second.mayOverlap(first) && !processes(context).running().isEmpty()) {
      context.waiter().pass(random.millis(20, 1_500));
      strike(second, context, () -> {});
    }
  }

  private void strike(Mishap mishap, RoundContext context, Runnable also) {
    BrokerProcesses processes = processes(context);
    List<Integer> victims = aim(mishap, processes.running(), context);
    Duration length = mishap.length(random);
    narrator.accept("%s %s for %d ms".formatted(mishap, victims, length.toMillis()));
    done.merge(mishap, 1, Integer::sum);
    Runnable meanwhile =
        () -> {
          Deadline end = Deadline.after(length);
          also.run();
          context.waiter().until("the fault was over", end::hasPassed);
        };
    ChaosProcessFaults signals = new ChaosProcessFaults(processes, context.log(), random);
    Supplier<ChaosNetworkFaults> cuts =
        () -> new ChaosNetworkFaults(fleet.namespaces(), context.log(), random);
    switch (mishap) {
      case KILL, KILL_SEVERAL, KILL_ALL -> signals.kill(victims, meanwhile);
      case RESTART -> signals.restart(victims, meanwhile);
      case PAUSE -> signals.pause(victims, meanwhile);
      case STUTTER -> signals.stutter(victims, length);
      case ISOLATE, PARTITION -> cuts.get().partition(victims, meanwhile);
      case ONE_WAY -> cuts.get().oneWay(victims, meanwhile);
      case BROKEN_LINKS -> cuts.get().breakLinks(victims.getFirst(), meanwhile);
      case MAROON -> cuts.get().maroon(meanwhile);
      case WIPE, ROLL_BACK, ABANDON, FLIP_BIT, TRUNCATE, FAULTS_DURING_REPAIR, WIPE_AFTER_REPAIR ->
          harmDisk(
              mishap,
              new ChaosDiskFaults(victims.getFirst(), signals, context.health(), random, narrator),
              context,
              meanwhile);
    }
    narrator.accept(mishap + " is over");
  }

  private void harmDisk(
      Mishap mishap, ChaosDiskFaults disk, RoundContext context, Runnable meanwhile) {
    String broker = KeelSystem.idOf(disk.victim());
    context.health().awaitWhole();
    DiskId old = context.health().awaitDisk(broker);
    FaultLog.Entry fault = context.log().begin(FaultEffect.DISK, List.of(broker));
    switch (mishap) {
      case WIPE -> disk.wipe(old, meanwhile);
      case ROLL_BACK -> disk.rollBack(old, meanwhile);
      case ABANDON -> disk.abandon(old, meanwhile);
      case FAULTS_DURING_REPAIR ->
          repairs(disk, context).strikeDuringRepair(old, isCut -> strikeSeveral(isCut, context));
      case WIPE_AFTER_REPAIR -> repairs(disk, context).wipeAfterRepair(old);
      case FLIP_BIT -> disk.rot(damageSite -> damageSite.flipBit(random.from(0, 7)));
      default -> disk.rot(DamageSite::truncate);
    }
    fault.end();
    disk.discardWhatWasSetAside();
  }

  private ChaosRepairFaults repairs(ChaosDiskFaults disk, RoundContext context) {
    return new ChaosRepairFaults(
        disk,
        Mishap.needCuts(mishaps)
            ? () -> new ChaosNetworkFaults(fleet.namespaces(), context.log(), random)
            : null);
  }

  /** Faults of processes, whether or not they were asked for, and those cuts that were. */
  private void strikeSeveral(boolean isCut, RoundContext context) {
    List<Mishap> kinds =
        Stream.of(Mishap.values())
            .filter(
                kind ->
                    kind.part() == Mishap.Part.PROCESS
                        || (kind.part() == Mishap.Part.NETWORK && !isCut && mishaps.contains(kind)))
            .toList();
    for (int left = random.from(1, 3); left > 0; left--) {
      context.waiter().pass(random.millis(5, 1_000));
      strike(random.any(kinds), context, () -> {});
    }
  }

  private List<Integer> aim(Mishap mishap, List<Integer> running, RoundContext context) {
    int minority = Math.min(running.size(), fleet.machines().size() / 2);
    return switch (mishap) {
      case KILL_ALL -> running;
      case KILL_SEVERAL ->
          random.some(Math.min(running.size(), random.from(2, minority + 2)), running);
      case PARTITION -> random.some(random.from(Math.max(1, minority - 1), minority), running);
      case ONE_WAY -> random.some(random.from(1, minority), running);
      case PAUSE, ISOLATE -> List.of(coordinator(running, context));
      case KILL,
          RESTART,
          STUTTER,
          BROKEN_LINKS,
          WIPE,
          ROLL_BACK,
          ABANDON,
          FLIP_BIT,
          TRUNCATE,
          FAULTS_DURING_REPAIR,
          WIPE_AFTER_REPAIR ->
          random.some(1, running);
      case MAROON -> List.of();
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

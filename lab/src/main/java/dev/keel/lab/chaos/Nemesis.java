package dev.keel.lab.chaos;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.bench.fleet.Fleet;
import dev.keel.lab.bench.keel.KeelContender;
import dev.keel.lab.history.Deadlines;
import dev.keel.lab.history.Harm;
import dev.keel.lab.recording.FaultLog;
import dev.keel.lab.traffic.Dice;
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
final class Nemesis {
  /**
   * Only the loss of one broker, from a cluster that had settled, is held to the short deadlines.
   */
  private static final List<Mishap> LOSSES =
      List.of(Mishap.KILL, Mishap.RESTART, Mishap.PAUSE, Mishap.ISOLATE);

  private static final Duration LULL = Duration.ofSeconds(16);
  private static final int LULL_ONE_IN = 8;

  private final Fleet fleet;
  private final List<Mishap> mishaps;
  private final Dice dice;
  private final Consumer<String> narrator;
  private final Deque<Mishap> deck = new ArrayDeque<>();
  private final Map<Mishap, Integer> done = new EnumMap<>(Mishap.class);

  Nemesis(Fleet fleet, List<Mishap> mishaps, Dice dice, Consumer<String> narrator) {
    this.fleet = fleet;
    this.mishaps = mishaps;
    this.dice = dice;
    this.narrator = narrator;
  }

  Map<Mishap, Integer> done() {
    return new EnumMap<>(done);
  }

  /** With {@code eachOnce} it goes on, if need be, until every kind has been done. */
  void strikeFor(Duration length, boolean eachOnce, Scene scene) {
    Deadline end = Deadline.after(length);
    while (!end.hasPassed() || (eachOnce && !done.keySet().containsAll(mishaps))) {
      List<Mishap> losses = LOSSES.stream().filter(mishaps::contains).toList();
      if (dice.oneIn(LULL_ONE_IN) && !losses.isEmpty() && !end.hasPassed()) {
        scene.patience().pass(LULL);
        strike(dice.any(losses), scene, () -> scene.patience().pass(Deadlines.KEEL.settling()));
      }
      scene.patience().pass(dice.millis(300, 4_000));
      if (deck.isEmpty()) {
        deck.addAll(dice.some(mishaps.size(), mishaps));
      }
      Mishap first = deck.removeFirst();
      strike(first, scene, () -> perhapsAlso(first, scene));
    }
  }

  private void perhapsAlso(Mishap first, Scene scene) {
    Mishap second = dice.any(mishaps);
    if (dice.oneIn(2) && second.mayOverlap(first) && !processes(scene).running().isEmpty()) {
      scene.patience().pass(dice.millis(20, 1_500));
      strike(second, scene, () -> {});
    }
  }

  private void strike(Mishap mishap, Scene scene, Runnable also) {
    Processes processes = processes(scene);
    List<Integer> victims = aim(mishap, processes.running(), scene);
    Duration length = mishap.length(dice);
    narrator.accept("%s %s for %d ms".formatted(mishap, victims, length.toMillis()));
    done.merge(mishap, 1, Integer::sum);
    Runnable meanwhile =
        () -> {
          Deadline end = Deadline.after(length);
          also.run();
          scene.patience().until("the fault was over", end::hasPassed);
        };
    ProcessFaults signals = new ProcessFaults(processes, scene.log(), dice);
    Supplier<NetworkFaults> cuts = () -> new NetworkFaults(fleet.namespaces(), scene.log(), dice);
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
              new DiskFaults(victims.getFirst(), signals, scene.health(), dice, narrator),
              scene,
              meanwhile);
    }
    narrator.accept(mishap + " is over");
  }

  private void harmDisk(Mishap mishap, DiskFaults disk, Scene scene, Runnable meanwhile) {
    String broker = KeelContender.idOf(disk.victim());
    scene.health().awaitWhole();
    DiskId old = scene.health().awaitDisk(broker);
    FaultLog.Entry fault = scene.log().begin(Harm.DISK, List.of(broker));
    switch (mishap) {
      case WIPE -> disk.wipe(old, meanwhile);
      case ROLL_BACK -> disk.rollBack(old, meanwhile);
      case ABANDON -> disk.abandon(old, meanwhile);
      case FAULTS_DURING_REPAIR ->
          repairs(disk, scene).strikeDuringRepair(old, isCut -> strikeSeveral(isCut, scene));
      case WIPE_AFTER_REPAIR -> repairs(disk, scene).wipeAfterRepair(old);
      case FLIP_BIT -> disk.rot(spot -> spot.flipBit(dice.from(0, 7)));
      default -> disk.rot(Spot::truncate);
    }
    fault.end();
    disk.discardWhatWasSetAside();
  }

  private RepairFaults repairs(DiskFaults disk, Scene scene) {
    return new RepairFaults(
        disk,
        Mishap.needCuts(mishaps)
            ? () -> new NetworkFaults(fleet.namespaces(), scene.log(), dice)
            : null);
  }

  /** Faults of processes, whether or not they were asked for, and those cuts that were. */
  private void strikeSeveral(boolean isCut, Scene scene) {
    List<Mishap> kinds =
        Stream.of(Mishap.values())
            .filter(
                kind ->
                    kind.part() == Mishap.Part.PROCESS
                        || (kind.part() == Mishap.Part.NETWORK && !isCut && mishaps.contains(kind)))
            .toList();
    for (int left = dice.from(1, 3); left > 0; left--) {
      scene.patience().pass(dice.millis(5, 1_000));
      strike(dice.any(kinds), scene, () -> {});
    }
  }

  private List<Integer> aim(Mishap mishap, List<Integer> running, Scene scene) {
    int minority = Math.min(running.size(), fleet.machines().size() / 2);
    return switch (mishap) {
      case KILL_ALL -> running;
      case KILL_SEVERAL -> dice.some(Math.min(running.size(), dice.from(2, minority + 2)), running);
      case PARTITION -> dice.some(dice.from(Math.max(1, minority - 1), minority), running);
      case ONE_WAY -> dice.some(dice.from(1, minority), running);
      case PAUSE, ISOLATE -> List.of(coordinator(running, scene));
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
          dice.some(1, running);
      case MAROON -> List.of();
    };
  }

  /** Or any broker, if the cluster cannot say in time. */
  private int coordinator(List<Integer> running, Scene scene) {
    int any = dice.any(running);
    Optional<String> found = scene.health().coordinatorOf(dice.any(scene.groups()));
    return running.stream()
        .filter(broker -> found.equals(Optional.of(KeelContender.idOf(broker))))
        .findFirst()
        .orElse(any);
  }

  private Processes processes(Scene scene) {
    return new Processes(fleet, scene.patience());
  }
}

package dev.keel.lab.chaos;

import dev.keel.lab.bench.fleet.Folders;
import dev.keel.lab.bench.keel.KeelContender;
import dev.keel.lab.traffic.Dice;
import dev.keel.protocol.cluster.DiskId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Faults of one broker's disk, kept within what is promised. Each begins in a cluster that is whole
 * and ends once it is whole again, and a disk loses only what its peers have had time to hear of.
 */
record DiskFaults(
    int victim, ProcessFaults processes, Health health, Dice dice, Consumer<String> narrator) {
  /** Peers have a broker's mark on their disks within a second. */
  private static final Duration WITNESSED = Duration.ofSeconds(4);

  void wipe(DiskId old, Runnable meanwhile) {
    boolean early = dice.oneIn(3);
    whileDead(
        () -> {
          processes.processes().machine(victim).wipe();
          if (early) {
            meanwhile.run();
          }
        });
    if (!early) {
      meanwhile.run();
    }
    health.awaitRebuilt(name(), old);
  }

  /** Other faults wait until the broker has asked its peers, which must be reachable. */
  void rollBack(DiskId old, Runnable meanwhile) {
    Path copy = Path.of(disk() + ".copy");
    whilePaused(() -> Folders.copy(disk(), copy));
    processes.processes().patience().pass(WITNESSED.plus(dice.millis(1, 5_000)));
    whileDead(
        () -> {
          Folders.delete(disk());
          Folders.copy(copy, disk());
          Folders.delete(copy);
        });
    health.awaitNewDisk(name(), old);
    meanwhile.run();
    health.awaitRebuilt(name(), old);
  }

  /**
   * Damages a spot, either under the running broker or while it is down. Either way the broker then
   * starts again, and so meets any damage to what it reads only at a start.
   */
  void rot(Predicate<Spot> damage) {
    List<Spot> spots = new ArrayList<>();
    Runnable strike = () -> spots.stream().filter(damage).findFirst().ifPresent(this::tellOf);
    boolean live = dice.oneIn(2);
    whilePaused(
        () -> {
          spots.addAll(Spot.several(disk(), dice));
          if (live) {
            strike.run();
          }
        });
    processes.processes().patience().pass(WITNESSED);
    whileDead(
        () -> {
          if (!live) {
            strike.run();
          }
          health.awaitMissing(name());
        });
    health.awaitWhole();
  }

  private void tellOf(Spot spot) {
    narrator.accept("  at byte %d of %s".formatted(spot.offset(), disk().relativize(spot.file())));
  }

  private void whilePaused(Runnable work) {
    processes.pause(List.of(victim), work);
  }

  private void whileDead(Runnable work) {
    processes.kill(List.of(victim), work);
  }

  private String name() {
    return KeelContender.idOf(victim);
  }

  private Path disk() {
    return processes.processes().machine(victim).directory();
  }
}

package dev.keel.lab.cluster.chaos;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.benchmark.keel.KeelSystem;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.cluster.DiskId;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Faults that are timed to strike a repair. Others seldom do: a pause ends before its broker is
 * lost, and a second disk is harmed only after a rest.
 *
 * @param first the disk that is to need repair
 * @param cuts null where the network cannot be cut
 */
record ChaosRepairFaults(ChaosDiskFaults first, @Nullable Supplier<ChaosNetworkFaults> cuts) {
  /** With fewer, the rest cannot make up for two brokers. */
  private static final int BROKERS_TO_LOSE_TWO = 5;

  /**
   * Has a broker taken for lost, and from that moment strikes others.
   *
   * @param further is told whether the network is cut already
   */
  void injectDuringRepair(DiskId old, Consumer<Boolean> further) {
    ClusterHealth health = first.health();
    List<Integer> victim = List.of(first.victim());
    Consumer<Boolean> onceLost =
        isCut -> {
          health.awaitLost(old);
          further.accept(isCut);
          if (processes().all().size() >= BROKERS_TO_LOSE_TWO && random().oneIn(2)) {
            health.awaitWholeWithoutOne();
            ChaosDiskFaults second = another();
            DiskId wiped = health.awaitDisk(KeelSystem.idOf(second.victim()));
            second.restartEmpty();
            health.awaitNewDisk(KeelSystem.idOf(second.victim()), wiped);
          }
        };
    switch (random().from(1, cuts == null ? 3 : 4)) {
      case 1 -> {
        first.restartEmpty();
        health.awaitNewDisk(KeelSystem.idOf(first.victim()), old);
        further.accept(false);
      }
      case 2 -> {
        first.progress().accept("It is dead until it is lost");
        first.processes().kill(victim, () -> onceLost.accept(false));
      }
      case 3 -> {
        first.progress().accept("It is paused until it is lost");
        first.processes().pause(victim, () -> onceLost.accept(false));
      }
      default -> {
        first.progress().accept("It is cut off until it is lost");
        requireNonNull(cuts).get().partition(victim, () -> onceLost.accept(true));
      }
    }
    health.awaitWhole();
  }

  /** Wipes a disk, and another at the first status that says that the first is made up for. */
  void wipeAfterRepair(DiskId old) {
    ClusterHealth health = first.health();
    ChaosDiskFaults second = another();
    DiskId next = health.awaitDisk(KeelSystem.idOf(second.victim()));
    first.restartEmpty();
    health.awaitFirstClaimOfRepair(KeelSystem.idOf(first.victim()), old);
    second.restartEmpty();
    health.awaitRebuilt(KeelSystem.idOf(second.victim()), next);
  }

  private ChaosDiskFaults another() {
    int victim =
        random().any(processes().all().stream().filter(other -> other != first.victim()).toList());
    return new ChaosDiskFaults(
        victim, first.processes(), first.health(), random(), first.progress());
  }

  private BrokerProcesses processes() {
    return first.processes().processes();
  }

  private RandomChoices random() {
    return first.random();
  }
}

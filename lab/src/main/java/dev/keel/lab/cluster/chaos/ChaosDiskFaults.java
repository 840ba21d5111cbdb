package dev.keel.lab.cluster.chaos;

import dev.keel.lab.benchmark.fleet.Folders;
import dev.keel.lab.benchmark.keel.KeelSystem;
import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.recording.FaultLog;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Faults of one broker's disk, kept within what is promised. Each begins in a cluster that is whole
 * and ends once it is whole again, and a damaged file loses only what its peers have had time to
 * hear of.
 */
record ChaosDiskFaults(
    int victim,
    ChaosProcessFaults processes,
    ClusterHealth health,
    RandomChoices random,
    Consumer<String> progress) {
  static final int SCRUB_MIB_PER_SECOND = 64;

  /** Peers have a broker's flush watermark on their disks within a second. */
  private static final Duration WATERMARK_SPREAD_TIME = Duration.ofSeconds(4);

  void wipe(DiskId old, Runnable meanwhile) {
    boolean early = random.oneIn(3);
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

  /** It is down for no longer than it must be, so that the repair begins at once. */
  void restartEmpty() {
    progress.accept(name() + " is wiped");
    FaultLog.Entry wiped = processes.log().begin(FaultEffect.DISK, List.of(name()));
    whileDead(() -> processes.processes().machine(victim).wipe());
    wiped.end();
  }

  void rollBack(DiskId old, Runnable meanwhile) {
    Path copy = Path.of(disk() + ".copy");
    whilePaused(() -> Folders.copy(disk(), copy));
    Tenure before = health.awaitTenure(old);
    waiter().pass(random.millis(500, 9_000));
    whileDead(
        () -> {
          Folders.delete(disk());
          Folders.copy(copy, disk());
          Folders.delete(copy);
          if (random.oneIn(2)) {
            processes.processes().machine(victim).loseMemory();
          }
        });
    meanwhile.run();
    health.awaitAdmitted(old, before);
  }

  /** Three brokers cannot make up for one, so there it returns once it has been taken for lost. */
  void longOutage(DiskId old, Runnable meanwhile) {
    whileDead(
        () -> {
          health.awaitLost(old);
          meanwhile.run();
          health.awaitWholeWithoutOne();
        });
    health.awaitWhole();
  }

  /**
   * Damages a spot, either under the running broker or while it is down. Either way the broker then
   * starts again, which shows up any damage to what it reads only at a start. A file of records
   * must be found out by the scrub, if nobody reads it, and be replaced.
   */
  void corrupt(Predicate<DamageSite> damage) {
    List<DamageSite> damageSites = new ArrayList<>();
    List<DamageSite> damaged = new ArrayList<>();
    Runnable strike = () -> damageSites.stream().filter(damage).limit(1).forEach(damaged::add);
    boolean live = random.oneIn(2);
    whilePaused(
        () -> {
          damageSites.addAll(DamageSite.several(data(), random));
          if (live) {
            strike.run();
          }
        });
    waiter().pass(WATERMARK_SPREAD_TIME.plus(random.millis(100, 10_000)));
    whileDead(
        () -> {
          if (!live) {
            strike.run();
          }
          damaged.forEach(
              damageSite ->
                  progress.accept(
                      "It was done %s, at %s".formatted(live ? "live" : "while down", damageSite)));
          health.awaitMissing(name());
        });
    damaged.forEach(this::awaitDiscovery);
    health.awaitWhole();
  }

  /** Damage is in no status until it has been found. */
  private void awaitDiscovery(DamageSite damageSite) {
    if (damageSite.holdsRecords()) {
      waiter().until(damageSite + " was replaced", damageSite::isGone);
    } else if (damageSite.mayHoldRecords()) {
      Duration scrub =
          Duration.ofSeconds(DamageSite.bytesIn(data())).dividedBy(SCRUB_MIB_PER_SECOND << 20);
      waiter().within(scrub.multipliedBy(2).plus(WATERMARK_SPREAD_TIME), damageSite::isGone);
    }
  }

  /**
   * As an operator would, once the repair is complete. Otherwise a long run would fill the disk.
   */
  void deleteQuarantinedFiles() {
    try (Stream<Path> files = Files.list(data())) {
      files
          .filter(file -> file.getFileName().toString().startsWith("aside-"))
          .forEach(Folders::delete);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path data() {
    return disk().resolve("data");
  }

  private ClusterWaiter waiter() {
    return processes.processes().waiter();
  }

  private void whilePaused(Runnable work) {
    processes.pause(List.of(victim), work);
  }

  private void whileDead(Runnable work) {
    processes.kill(List.of(victim), work);
  }

  private String name() {
    return KeelSystem.idOf(victim);
  }

  private Path disk() {
    return processes.processes().machine(victim).directory();
  }
}

package dev.keel.lab.cluster.simulation.faults;

import dev.keel.common.Bytes;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.simulator.Drive;
import dev.keel.simulator.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Disks that go back in time: from any earlier moment, at any moment, amid any other faults. */
final class SimRestores {
  private static final int SNAPSHOTS_PER_BROKER = 3;

  /** All that was on a broker's volume at one moment, flushed or not. */
  record Snapshot(SimBroker broker, Drive.Copy volume, Duration takenAt) {}

  private final FaultContext context;
  private final RandomChoices random;
  private final SimCrashFaults crashes;
  private final DiskDamageLimit diskDamageLimit;
  private final Map<SimBroker, List<Snapshot>> kept = new HashMap<>();

  SimRestores(FaultContext context, SimCrashFaults crashes, DiskDamageLimit diskDamageLimit) {
    this.context = context;
    this.random = context.random();
    this.crashes = crashes;
    this.diskDamageLimit = diskDamageLimit;
  }

  /** Any later {@link #rollBack} of this broker may use it, even after its disk was replaced. */
  Snapshot takeSnapshot(SimBroker broker) {
    List<Snapshot> snapshots = snapshotsOf(broker);
    if (snapshots.size() == SNAPSHOTS_PER_BROKER) {
      snapshots.remove(random.any(snapshots));
    }
    snapshots.add(new Snapshot(broker, broker.machine().drive().copy(), context.world().now()));
    return snapshots.getLast();
  }

  /** This moment is either that of the restore, or that of the snapshot. */
  void rollBack(SimBroker victim) {
    if (!snapshotsOf(victim).isEmpty() && random.oneIn(2)) {
      restore(random.any(snapshotsOf(victim)));
    } else {
      Snapshot snapshot = takeSnapshot(victim);
      later(() -> restore(snapshot));
    }
  }

  /** Puts a snapshot back, on a machine that has either kept its memory or lost it. */
  void restore(Snapshot snapshot) {
    boolean keepsMemory = random.oneIn(2);
    context
        .runLog()
        .count(
            keepsMemory ? FaultCase.RESTORE_WITH_MEMORY_KEPT : FaultCase.RESTORE_WITH_MEMORY_LOST);
    restore(snapshot, keepsMemory ? crashes::kill : crashes::cutPower);
  }

  /**
   * Moves a killed broker's volume to a machine with no proof. Later the old machine starts again
   * in its place, with the disk and the proof that it had, which bear each other out.
   */
  void moveVolumeAndStartOldMachine(SimBroker victim) {
    Machine machine = victim.machine();
    crashes.kill(victim);
    Snapshot oldDisk = takeSnapshot(victim);
    Map<String, Bytes> oldMemory = machine.runDirectory().copy();
    context.runLog().note("move the volume of " + victim);
    machine.runDirectory().replaceAll(Map.of());
    crashes.start(victim);
    later(
        () -> {
          context.runLog().count(FaultCase.START_WITH_STALE_PROOF);
          restore(
              oldDisk,
              broker -> {
                crashes.kill(broker);
                machine.runDirectory().replaceAll(oldMemory);
              });
        });
  }

  private void restore(Snapshot snapshot, Consumer<SimBroker> stop) {
    SimBroker victim = snapshot.broker();
    diskDamageLimit.begin(victim);
    stop.accept(victim);
    context.runLog().note("roll back " + victim + " to " + snapshot.takenAt());
    if (!context.brokersOtherThan(victim.machine()).stream().allMatch(Machine::isRunning)) {
      context.runLog().count(FaultCase.RESTORE_WHILE_ANOTHER_IS_DOWN);
    }
    victim.machine().drive().restoreVolume(snapshot.volume());
    if (random.oneIn(2)) {
      crashes.start(victim);
    }
    diskDamageLimit.awaitRepair();
  }

  /** Another disk may have been harmed by then, and then this one is spared. */
  private void later(Runnable harm) {
    context
        .world()
        .after(
            random.millis(1, 10_000),
            () -> {
              if (diskDamageLimit.isRepaired() && !context.activeFaults().areOver()) {
                harm.run();
              }
            });
  }

  private List<Snapshot> snapshotsOf(SimBroker broker) {
    return kept.computeIfAbsent(broker, none -> new ArrayList<>());
  }
}

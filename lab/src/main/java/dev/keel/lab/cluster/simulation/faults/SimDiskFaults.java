package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.simulator.Drive;
import dev.keel.simulator.Machine;
import dev.keel.storage.format.FileKind;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Disks that fill up, rot or are lost. */
final class SimDiskFaults {

  private final FaultContext context;
  private final RandomChoices random;
  private final SimCrashFaults simCrashFaults;
  private final DiskDamageLimit diskDamageLimit;

  SimDiskFaults(
      FaultContext context, SimCrashFaults simCrashFaults, DiskDamageLimit diskDamageLimit) {
    this.context = context;
    this.random = context.random();
    this.simCrashFaults = simCrashFaults;
    this.diskDamageLimit = diskDamageLimit;
  }

  void fill(SimBroker victim) {
    if (random.oneIn(3)) {
      refuseWrites(victim.machine());
    } else {
      takeRoom(victim);
    }
  }

  private void refuseWrites(Machine machine) {
    int percent = random.oneIn(3) ? 100 : random.scale(1, 100);
    context
        .activeFaults()
        .begin(FaultEffect.DISK, machine, "no space for " + percent + "% of writes")
        .undoneBy(() -> machine.drive().refuseWrites(0))
        .endAfter(random.millis(500, 10_000));
    machine.drive().refuseWrites(percent / 100.0);
  }

  /** A neighbour takes all the room, or so much that the broker's own writes soon do. */
  private void takeRoom(SimBroker victim) {
    Machine machine = victim.machine();
    Drive drive = machine.drive();
    long headroom = context.cluster().storage().headroomBytes();
    long left =
        random.oneIn(2) ? random.scale(1, (int) headroom) - 1 : headroom + random.scale(1, 200_000);
    context
        .activeFaults()
        .begin(FaultEffect.DISK, machine, left + " bytes left")
        .undoneBy(drive::removeLimit)
        .endAfter(random.millis(500, random.oneIn(3) ? 120_000 : 10_000));
    drive.limitTo(drive.usedBytes() + left);
  }

  /** Half the time it waits for a disk that another is copying from, which may be the only one. */
  void wipe(SimBroker victim) {
    if (random.oneIn(2)) {
      wipeNow(victim);
    } else {
      wipeNextSource();
    }
  }

  void wipeNextSource() {
    context.onMessage(
        seen -> seen.asks(DataRequest.ReadCopy.class),
        Duration.ofSeconds(10),
        seen -> context.world().after(Duration.ZERO, () -> wipeSource(seen.sent().to())));
  }

  private void wipeSource(String name) {
    if (diskDamageLimit.isRepaired() && !context.activeFaults().areOver()) {
      context.brokerNamed(name).ifPresent(this::wipeNow);
    }
  }

  private void wipeNow(SimBroker victim) {
    diskDamageLimit.begin(victim);
    simCrashFaults.cutPower(victim);
    context.runLog().note("wipe " + victim);
    victim.machine().wipe();
    diskDamageLimit.awaitRepair();
  }

  void flipBit(SimBroker victim) {
    damage(victim, "flip a bit", Drive::flipSomeBit);
  }

  void truncate(SimBroker victim) {
    damage(victim, "truncate", Drive::truncateSomeFile);
  }

  /** The broker cannot tell this from damage, and may replace what it could not read. */
  void failReads(SimBroker victim) {
    diskDamageLimit.begin(victim);
    Machine machine = victim.machine();
    List<String> files =
        machine.disk().list().stream()
            .filter(file -> FileKind.SORTED.owns(file) && random.oneIn(2))
            .toList();
    context
        .activeFaults()
        .begin(FaultEffect.DISK, machine, "cannot read " + files + " of")
        .undoneBy(machine.drive()::restoreReads)
        .undoneBy(() -> diskDamageLimit.awaitDiscovery(() -> true))
        .endSometime();
    files.forEach(machine.drive()::failReads);
  }

  /** Stops the broker dead, truncates or zeroes the end of its journal, and starts it again. */
  void loseJournalTail(SimBroker victim) {
    diskDamageLimit.begin(victim);
    Machine machine = victim.machine();
    Drive drive = machine.drive();
    if (random.oneIn(2)) {
      machine.kill();
    } else {
      machine.cutPower();
      context.runLog().count(FaultCase.JOURNAL_TAIL_LOST_AT_POWER_CUT);
    }
    FileKind.JOURNAL.numbers(machine.disk()).reversed().stream()
        .map(FileKind.JOURNAL::fileName)
        .filter(file -> drive.filledBytesOf(file) > FileKind.HEADER_BYTES)
        .findFirst()
        .ifPresent(file -> loseTail(victim, file));
    simCrashFaults.start(victim);
    diskDamageLimit.awaitRepair();
  }

  private void loseTail(SimBroker victim, String file) {
    Drive drive = victim.machine().drive();
    long filled = drive.filledBytesOf(file);
    long kept = filled - random.scale(1, (int) filled - FileKind.HEADER_BYTES);
    context.runLog().note("lose all after byte " + kept + " of " + file + " of " + victim);
    if (random.oneIn(2)) {
      drive.truncate(file, kept);
    } else {
      drive.zeroTail(file, kept);
    }
  }

  private void damage(
      SimBroker victim, String what, BiFunction<Drive, Predicate<String>, Optional<String>> how) {
    diskDamageLimit.begin(victim);
    Machine machine = victim.machine();
    if (random.oneIn(2)) {
      simCrashFaults.cutPower(victim);
    }
    Consumer<Predicate<String>> deed =
        eligible -> {
          Optional<String> file = how.apply(machine.drive(), eligible);
          context.runLog().note(what + " in " + file.orElse("nothing") + " of " + victim);
          diskDamageLimit.awaitDiscovery(() -> file.filter(machine.drive()::has).isEmpty());
        };
    Predicate<String> isJournal = FileKind.JOURNAL::owns;
    switch (random.from(1, 3)) {
      case 1 -> deed.accept(FileKind.SORTED::owns);
      case 2 -> deed.accept(isJournal.negate());
      default -> {
        deed.accept(isJournal);
        context.runLog().count(FaultCase.JOURNAL_DAMAGED_WHILE_DOWN, machine.isRunning() ? 0 : 1);
        if (machine.isRunning() && random.oneIn(2)) {
          machine.kill();
          simCrashFaults.start(victim);
        }
      }
    }
  }
}

package dev.keel.lab.simulation.faults;

import dev.keel.lab.history.Harm;
import dev.keel.lab.sim.SimBroker;
import dev.keel.lab.traffic.Dice;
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

/** Disks that fill up, rot, go back in time or are lost, and brokers that come and go for good. */
final class DiskFaults {
  private static final int MOST_NEWCOMERS = 2;

  private final Arena arena;
  private final Dice dice;
  private final Outages outages;
  private final Truce truce;
  private final Casualty casualty;
  private int newcomers;

  DiskFaults(Arena arena, Outages outages, Truce truce, Casualty casualty) {
    this.arena = arena;
    this.dice = arena.dice();
    this.outages = outages;
    this.truce = truce;
    this.casualty = casualty;
  }

  /** A neighbour takes all the room, or so much that the broker's own writes soon do. */
  void fill(SimBroker victim) {
    Machine machine = victim.machine();
    Drive drive = machine.drive();
    long headroom = arena.cluster().storage().headroomBytes();
    long left =
        dice.oneIn(2) ? dice.scale(1, (int) headroom) - 1 : headroom + dice.scale(1, 200_000);
    arena
        .episodes()
        .begin(Harm.DISK, machine, left + " bytes left")
        .undoneBy(drive::removeLimit)
        .endAfter(dice.millis(500, 10_000));
    drive.limitTo(drive.usedBytes() + left);
  }

  /** Half the time it waits for a disk that another is copying from, which may be the only one. */
  void wipe(SimBroker victim) {
    if (dice.oneIn(2)) {
      wipeNow(victim);
    } else {
      wipeNextSource();
    }
  }

  void wipeNextSource() {
    arena.ambush(
        seen -> seen.asks(DataRequest.ReadCopy.class),
        Duration.ofSeconds(10),
        seen -> arena.world().after(Duration.ZERO, () -> wipeSource(seen.sent().to())));
  }

  private void wipeSource(String name) {
    if (casualty.isRepaired() && !arena.episodes().areOver()) {
      arena.brokerNamed(name).ifPresent(this::wipeNow);
    }
  }

  private void wipeNow(SimBroker victim) {
    casualty.begin(victim);
    outages.cutPower(victim);
    arena.chronicle().note("wipe " + victim);
    victim.machine().wipe();
    casualty.awaitRepair();
  }

  /** Loses a broker for good, and starts another if too few would be left. */
  void destroy(SimBroker victim) {
    casualty.begin(victim);
    outages.destroy(victim);
    if (arena.brokers().size() < 3 || dice.oneIn(3)) {
      addBroker();
    }
    casualty.awaitRepair();
  }

  boolean hasRoomForNewcomer() {
    return newcomers < MOST_NEWCOMERS;
  }

  void addBroker() {
    newcomers++;
    arena.brokers().add(arena.cluster().addBroker());
    String name = arena.brokers().getLast().toString();
    arena.chronicle().note("add " + name);
    arena.log().serving(List.of(name));
  }

  /** Takes a copy now, and puts it back some time after the broker has flushed more. */
  void rollBack(SimBroker victim) {
    casualty.begin(victim);
    Drive drive = victim.machine().drive();
    Drive.Copy copy = drive.copy();
    arena.chronicle().note("copy the disk of " + victim);
    truce.callFor(
        dice.millis(100, 5_000),
        () -> {
          arena.chronicle().note("roll back " + victim);
          drive.restore(copy);
          outages.start(victim);
          casualty.awaitRepair();
        });
  }

  void flipBit(SimBroker victim) {
    damage(victim, "flip a bit", Drive::flipSomeBit);
  }

  void truncate(SimBroker victim) {
    damage(victim, "truncate", Drive::truncateSomeFile);
  }

  boolean mayLoseJournalTail(SimBroker victim) {
    return casualty.isRepaired() && victim.machine().isRunning();
  }

  /** Kills the broker, truncates or zeroes the end of its journal, and starts it again at once. */
  void loseJournalTail(SimBroker victim) {
    casualty.begin(victim);
    Machine machine = victim.machine();
    Drive drive = machine.drive();
    machine.kill();
    FileKind.JOURNAL.numbers(machine.disk()).reversed().stream()
        .map(FileKind.JOURNAL::fileName)
        .filter(file -> drive.filledBytesOf(file) > FileKind.HEADER_BYTES)
        .findFirst()
        .ifPresent(file -> loseTail(victim, file));
    outages.start(victim);
    casualty.awaitRepair();
  }

  private void loseTail(SimBroker victim, String file) {
    Drive drive = victim.machine().drive();
    long filled = drive.filledBytesOf(file);
    long kept = filled - dice.scale(1, (int) filled - FileKind.HEADER_BYTES);
    arena.chronicle().note("lose all after byte " + kept + " of " + file + " of " + victim);
    if (dice.oneIn(2)) {
      drive.truncate(file, kept);
    } else {
      drive.zeroTail(file, kept);
    }
  }

  private void damage(
      SimBroker victim, String what, BiFunction<Drive, Predicate<String>, Optional<String>> how) {
    casualty.begin(victim);
    Machine machine = victim.machine();
    Consumer<Predicate<String>> deed =
        eligible -> {
          Optional<String> file = how.apply(machine.drive(), eligible);
          arena.chronicle().note(what + " in " + file.orElse("nothing") + " of " + victim);
          casualty.awaitDiscovery(() -> file.filter(machine.drive()::has).isEmpty());
        };
    Predicate<String> isJournal = FileKind.JOURNAL::owns;
    switch (dice.from(1, 3)) {
      case 1 -> deed.accept(FileKind.SORTED::owns);
      case 2 -> deed.accept(isJournal.negate());
      default -> {
        // A machine that is down may have lost its flush watermark to a power cut.
        deed.accept(machine.isRunning() ? isJournal : FileKind.SORTED::owns);
        if (machine.isRunning() && dice.oneIn(2)) {
          machine.kill();
          outages.start(victim);
        }
      }
    }
  }
}

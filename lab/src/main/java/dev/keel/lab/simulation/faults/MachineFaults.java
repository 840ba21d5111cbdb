package dev.keel.lab.simulation.faults;

import dev.keel.lab.history.Harm;
import dev.keel.lab.traffic.Dice;
import dev.keel.simulator.Drive;
import dev.keel.simulator.Machine;
import java.time.Duration;

/** Processes that sleep or limp, and clocks that stray. */
final class MachineFaults {
  private final Arena arena;
  private final Episodes episodes;
  private final Dice dice;

  MachineFaults(Arena arena) {
    this.arena = arena;
    this.episodes = arena.episodes();
    this.dice = arena.dice();
  }

  void pause(Machine machine) {
    episodes.begin(Harm.PAUSED, machine, "pause").undoneBy(machine::resume).endSometime();
    machine.pause();
  }

  void suspend(Machine machine) {
    Episodes.Episode stopped = runClockAt(machine, 0);
    episodes
        .begin(Harm.PAUSED, machine, "pause")
        .undoneBy(machine::resume)
        .undoneBy(stopped::end)
        .endSometime();
    machine.pause();
  }

  void stutter(Machine machine) {
    Episodes.Episode episode =
        episodes.begin(Harm.HINDERED, machine, "stutter").undoneBy(machine::resume);
    episode.endAfter(dice.millis(1_000, 10_000));
    stutter(machine, episode);
  }

  void slowTasks(Machine machine) {
    Duration most = dice.micros(200, 30_000);
    episodes
        .begin(Harm.HINDERED, machine, "tasks take " + most)
        .undoneBy(() -> machine.slowTasksBy(Duration.ZERO))
        .endSometime();
    machine.slowTasksBy(most);
  }

  void slowDisk(Machine machine) {
    Duration most = dice.millis(10, 1_500);
    Drive drive = machine.drive();
    episodes
        .begin(Harm.HINDERED, machine, "flushes take " + most)
        .undoneBy(() -> drive.slowFlushesBy(Duration.ZERO))
        .endAfter(dice.millis(500, 10_000));
    drive.slowFlushesBy(most);
  }

  void jumpClock(Machine machine) {
    Duration by = Duration.ofSeconds(dice.scale(1, 10_000_000) * (dice.oneIn(2) ? 1L : -1L));
    episodes
        .begin(Harm.CLOCK, machine, "clock jumps " + by)
        .undoneBy(machine.clock()::correct)
        .endSometime();
    machine.clock().jump(by);
  }

  void driftClock(Machine machine) {
    runClockAt(machine, dice.scale(10, 1_000) / 100.0).endAfter(dice.millis(1_000, 15_000));
  }

  void stopClock(Machine machine) {
    runClockAt(machine, 0).endSometime();
  }

  private Episodes.Episode runClockAt(Machine machine, double rate) {
    Episodes.Episode episode =
        episodes
            .begin(Harm.CLOCK, machine, "clock runs at " + rate)
            .undoneBy(machine.clock()::correct);
    machine.clock().runAt(rate);
    return episode;
  }

  private void stutter(Machine machine, Episodes.Episode episode) {
    if (episode.isInForce()) {
      machine.pause();
      Duration asleep = dice.millis(50, 900);
      arena.world().after(asleep, machine::resume);
      arena.world().after(asleep.plus(dice.micros(50, 100_000)), () -> stutter(machine, episode));
    }
  }
}

package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.simulator.Drive;
import dev.keel.simulator.Machine;
import java.time.Duration;

/** Faults of one simulated machine: pauses, slowness, and wrong clocks. */
final class SimMachineFaults {
  /** How many times too fast a clock may run. */
  static final int FASTEST_CLOCK = 10;

  private final FaultContext context;
  private final ActiveFaults activeFaults;
  private final RandomChoices random;

  SimMachineFaults(FaultContext context) {
    this.context = context;
    this.activeFaults = context.activeFaults();
    this.random = context.random();
  }

  void pause(Machine machine) {
    activeFaults
        .begin(FaultEffect.PAUSED, machine, "pause")
        .undoneBy(machine::resume)
        .endSometime();
    machine.pause();
  }

  void suspend(Machine machine) {
    ActiveFaults.ActiveFault stopped = runClockAt(machine, 0);
    activeFaults
        .begin(FaultEffect.PAUSED, machine, "pause")
        .undoneBy(machine::resume)
        .undoneBy(stopped::end)
        .endSometime();
    machine.pause();
  }

  void stutter(Machine machine) {
    ActiveFaults.ActiveFault activeFault =
        activeFaults.begin(FaultEffect.HINDERED, machine, "stutter").undoneBy(machine::resume);
    activeFault.endAfter(random.millis(1_000, 10_000));
    stutter(machine, activeFault);
  }

  void slowTasks(Machine machine) {
    Duration most = random.micros(200, 30_000);
    activeFaults
        .begin(FaultEffect.HINDERED, machine, "tasks take " + most)
        .undoneBy(() -> machine.slowTasksBy(Duration.ZERO))
        .endSometime();
    machine.slowTasksBy(most);
  }

  void slowDisk(Machine machine) {
    Duration most = random.millis(10, 1_500);
    Drive drive = machine.drive();
    activeFaults
        .begin(FaultEffect.HINDERED, machine, "flushes take " + most)
        .undoneBy(() -> drive.slowFlushesBy(Duration.ZERO))
        .endAfter(random.millis(500, 10_000));
    drive.slowFlushesBy(most);
  }

  void jumpClock(Machine machine) {
    Duration by = Duration.ofSeconds(random.scale(1, 10_000_000) * (random.oneIn(2) ? 1L : -1L));
    activeFaults
        .begin(FaultEffect.TIME_OF_DAY, machine, "clock jumps " + by)
        .undoneBy(machine.clock()::correct)
        .endSometime();
    machine.clock().jump(by);
  }

  void driftClock(Machine machine) {
    runClockAt(machine, random.scale(10, 100 * FASTEST_CLOCK) / 100.0)
        .endAfter(random.millis(1_000, 15_000));
  }

  void stopClock(Machine machine) {
    runClockAt(machine, 0).endSometime();
  }

  private ActiveFaults.ActiveFault runClockAt(Machine machine, double rate) {
    ActiveFaults.ActiveFault activeFault =
        activeFaults
            .begin(FaultEffect.CLOCK, machine, "clock runs at " + rate)
            .undoneBy(machine.clock()::correct);
    machine.clock().runAt(rate);
    return activeFault;
  }

  private void stutter(Machine machine, ActiveFaults.ActiveFault activeFault) {
    if (activeFault.isInForce()) {
      machine.pause();
      Duration asleep = random.millis(50, 900);
      context.world().after(asleep, machine::resume);
      context
          .world()
          .after(asleep.plus(random.micros(50, 100_000)), () -> stutter(machine, activeFault));
    }
  }
}

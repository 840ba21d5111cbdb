package dev.keel.lab.chaos;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.history.Harm;
import dev.keel.lab.recording.FaultLog;
import dev.keel.lab.traffic.Dice;
import java.time.Duration;
import java.util.List;

/** Faults of processes. Each is in force while {@code meanwhile} runs, and is then undone. */
record ProcessFaults(Processes processes, FaultLog log, Dice dice) {
  /** Pausing them first makes sure that some calls are never answered. */
  void kill(List<Integer> victims, Runnable meanwhile) {
    FaultLog.Entry down = log.begin(Harm.DOWN, Processes.names(victims));
    if (dice.oneIn(3)) {
      processes.pause(victims);
      processes.patience().pass(dice.millis(50, 500));
    }
    processes.kill(victims);
    meanwhile.run();
    processes.start(victims);
    down.end();
  }

  void restart(List<Integer> victims, Runnable meanwhile) {
    FaultLog.Entry down = log.begin(Harm.DOWN, Processes.names(victims));
    processes.terminate(victims);
    meanwhile.run();
    processes.start(victims);
    down.end();
  }

  void pause(List<Integer> victims, Runnable meanwhile) {
    FaultLog.Entry paused = log.begin(Harm.PAUSED, Processes.names(victims));
    processes.pause(victims);
    meanwhile.run();
    processes.resume(victims);
    paused.end();
  }

  /** The pauses fall on both sides of the silence after which a broker is suspected. */
  void stutter(List<Integer> victims, Duration length) {
    FaultLog.Entry hindered = log.begin(Harm.HINDERED, Processes.names(victims));
    for (Deadline end = Deadline.after(length); !end.hasPassed(); ) {
      processes.pause(victims);
      processes.patience().pass(dice.millis(200, 900));
      processes.resume(victims);
      processes.patience().pass(dice.millis(20, 200));
    }
    hindered.end();
  }
}

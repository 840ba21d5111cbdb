package dev.keel.lab.cluster.chaos;

import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.recording.FaultLog;
import dev.keel.lab.cluster.traffic.RandomChoices;
import java.time.Duration;
import java.util.List;

/** Faults of processes. Each is in force while {@code meanwhile} runs, and is then undone. */
record ChaosProcessFaults(BrokerProcesses processes, FaultLog log, RandomChoices random) {
  /** Pausing them first makes sure that some calls are never answered. */
  void kill(List<Integer> victims, Runnable meanwhile) {
    FaultLog.Entry down = log.begin(FaultEffect.DOWN, BrokerProcesses.names(victims));
    if (random.oneIn(3)) {
      processes.pause(victims);
      processes.waiter().pass(random.millis(50, 500));
    }
    processes.kill(victims);
    meanwhile.run();
    processes.start(victims);
    down.end();
  }

  void restart(List<Integer> victims, Runnable meanwhile) {
    FaultLog.Entry down = log.begin(FaultEffect.DOWN, BrokerProcesses.names(victims));
    processes.terminate(victims);
    meanwhile.run();
    processes.start(victims);
    down.end();
  }

  /** Makes a kill into a power cut, or a restart into a reboot. The page cache stays. */
  Runnable losingMemory(List<Integer> victims, Runnable meanwhile) {
    return () -> {
      victims.forEach(victim -> processes.machine(victim).loseMemory());
      meanwhile.run();
    };
  }

  void pause(List<Integer> victims, Runnable meanwhile) {
    FaultLog.Entry paused = log.begin(FaultEffect.PAUSED, BrokerProcesses.names(victims));
    processes.pause(victims);
    meanwhile.run();
    processes.resume(victims);
    paused.end();
  }

  /** The pauses fall on both sides of the silence after which a broker is suspected. */
  void stutter(List<Integer> victims, Duration length) {
    FaultLog.Entry hindered = log.begin(FaultEffect.HINDERED, BrokerProcesses.names(victims));
    for (Deadline end = Deadline.after(length); !end.hasPassed(); ) {
      processes.pause(victims);
      processes.waiter().pass(random.millis(200, 900));
      processes.resume(victims);
      processes.waiter().pass(random.millis(20, 200));
    }
    hindered.end();
  }
}

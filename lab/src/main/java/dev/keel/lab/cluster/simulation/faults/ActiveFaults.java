package dev.keel.lab.cluster.simulation.faults;

import dev.keel.lab.checker.FaultEffect;
import dev.keel.lab.checker.recording.FaultLog;
import dev.keel.lab.cluster.traffic.ClientProcess;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The faults in force. Each is logged before it begins and after it ends, and ends once. */
final class ActiveFaults {
  private final World world;
  private final Supplier<Duration> durations;
  private final FaultLog log;
  private final RunLog runLog;
  private final SequencedSet<ActiveFault> inForce = new LinkedHashSet<>();
  private int lingering;
  private boolean over;

  final class ActiveFault {
    private final String story;
    private final FaultLog.Entry entry;
    private final List<Runnable> undoings = new ArrayList<>();
    private Duration aftermath = Duration.ZERO;

    private ActiveFault(FaultEffect harm, List<Machine> victims, String what) {
      this.story = what + " " + victims;
      this.entry = log.begin(harm, hostsOf(victims));
    }

    ActiveFault undoneBy(Runnable undoing) {
      undoings.add(undoing);
      return this;
    }

    /** Its effects go on for so long after its cause is undone. */
    ActiveFault lingering(Duration time) {
      aftermath = time;
      return this;
    }

    boolean isInForce() {
      return inForce.contains(this);
    }

    void endAfter(Duration duration) {
      world.after(duration, this::end);
    }

    void endSometime() {
      endAfter(durations.get());
    }

    void end() {
      if (inForce.remove(this)) {
        runLog.note("end of " + story);
        undoings.forEach(Runnable::run);
        if (aftermath.isZero()) {
          entry.end();
        } else {
          lingering++;
          world.after(
              aftermath,
              () -> {
                entry.end();
                lingering--;
              });
        }
      }
    }
  }

  ActiveFaults(World world, Supplier<Duration> durations, FaultLog log, RunLog runLog) {
    this.world = world;
    this.durations = durations;
    this.log = log;
    this.runLog = runLog;
  }

  /** A machine's names in the history, where a client process has more than one. */
  static List<String> hostsOf(List<Machine> machines) {
    return machines.stream()
        .map(Machine::name)
        .flatMap(
            name ->
                ClientHosts.isSite(name) ? ClientProcess.hostsOf(name).stream() : Stream.of(name))
        .toList();
  }

  ActiveFault begin(FaultEffect harm, Machine victim, String what) {
    return begin(harm, List.of(victim), what);
  }

  ActiveFault begin(FaultEffect harm, List<Machine> victims, String what) {
    ActiveFault activeFault = new ActiveFault(harm, victims, what);
    runLog.note(activeFault.story);
    inForce.add(activeFault);
    return activeFault;
  }

  /** Ends every fault. No more are wanted. */
  void conclude() {
    over = true;
    endAll();
  }

  boolean areOver() {
    return over;
  }

  boolean havePassed() {
    return inForce.isEmpty() && lingering == 0;
  }

  private void endAll() {
    while (!inForce.isEmpty()) {
      inForce.getFirst().end();
    }
  }
}

package dev.keel.lab.simulation.faults;

import dev.keel.lab.history.Harm;
import dev.keel.lab.recording.FaultLog;
import dev.keel.lab.traffic.Dice;
import dev.keel.lab.traffic.Station;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;

/** The faults in force. Each is logged before it begins and after it ends, and ends once. */
final class Episodes {
  private final World world;
  private final Dice dice;
  private final FaultLog log;
  private final Chronicle chronicle;
  private final SequencedSet<Episode> inForce = new LinkedHashSet<>();
  private int lingering;

  final class Episode {
    private final String story;
    private final FaultLog.Entry entry;
    private final List<Runnable> undoings = new ArrayList<>();
    private Duration aftermath = Duration.ZERO;

    private Episode(Harm harm, List<Machine> victims, String what) {
      this.story = what + " " + victims;
      this.entry = log.begin(harm, hostsOf(victims));
    }

    Episode undoneBy(Runnable undoing) {
      undoings.add(undoing);
      return this;
    }

    /** Its effects go on for so long after its cause is undone. */
    Episode lingering(Duration time) {
      aftermath = time;
      return this;
    }

    boolean isInForce() {
      return inForce.contains(this);
    }

    void endAfter(Duration duration) {
      world.after(duration, this::end);
    }

    /** Ends before anyone has noticed, or after a failover, or after members have timed out. */
    void endSometime() {
      endAfter(
          switch (dice.from(1, 8)) {
            case 1, 2, 3 -> dice.millis(5, 700);
            case 4, 5, 6, 7 -> dice.millis(600, 3_000);
            default -> dice.millis(3_000, 15_000);
          });
    }

    void end() {
      if (inForce.remove(this)) {
        chronicle.note("end of " + story);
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

  Episodes(World world, Dice dice, FaultLog log, Chronicle chronicle) {
    this.world = world;
    this.dice = dice;
    this.log = log;
    this.chronicle = chronicle;
  }

  /** A machine's names in the history, where a station has more than one. */
  static List<String> hostsOf(List<Machine> machines) {
    return machines.stream()
        .map(Machine::name)
        .flatMap(name -> Sites.isSite(name) ? Station.hostsOf(name).stream() : Stream.of(name))
        .toList();
  }

  Episode begin(Harm harm, Machine victim, String what) {
    return begin(harm, List.of(victim), what);
  }

  Episode begin(Harm harm, List<Machine> victims, String what) {
    Episode episode = new Episode(harm, victims, what);
    chronicle.note(episode.story);
    inForce.add(episode);
    return episode;
  }

  boolean havePassed() {
    return inForce.isEmpty() && lingering == 0;
  }

  void endAll() {
    while (!inForce.isEmpty()) {
      inForce.getFirst().end();
    }
  }
}

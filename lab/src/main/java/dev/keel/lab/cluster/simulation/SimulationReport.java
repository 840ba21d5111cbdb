package dev.keel.lab.cluster.simulation;

import dev.keel.lab.cluster.simulation.faults.RunLog;
import dev.keel.protocol.Mark;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The summed results of some simulation runs.
 *
 * @param traceHash the sum of the runs' hashes, so that their order does not matter
 * @param counts of the faults, the ambushes and the hard cases reached, each as {@code KIND.NAME}
 */
public record SimulationReport(
    long runs,
    Duration simulated,
    long traceHash,
    List<Breach> breaches,
    SortedMap<String, Long> counts) {
  static final String MARKS = "marks";
  static final SimulationReport NONE =
      new SimulationReport(0, Duration.ZERO, 0, List.of(), Collections.emptySortedMap());

  /** A broken promise; or a crash or a wait without end, with what was thrown. */
  public record Breach(long seed, int minBrokers, String evidence, @Nullable Throwable thrown) {
    public String replayCommand() {
      String size = minBrokers == Simulation.FEWEST_BROKERS ? "" : " --min-brokers " + minBrokers;
      return "bin/keel-lab simulate --seed " + seed + size + " --timeline";
    }

    @Override
    public String toString() {
      return "Seed " + seed + ": " + evidence + "\n  Replay it with: " + replayCommand();
    }
  }

  /** How many starts began a new tenure, since they had no continuity proof or a void one. */
  public long startsWithoutProof() {
    return timesReached(Mark.START_WITHOUT_PROOF) + timesReached(Mark.DISK_BEHIND_ITS_PROOF);
  }

  /** The rare branches that none of the runs took. */
  public List<Mark> unreachedMarks() {
    return Stream.of(Mark.values()).filter(mark -> timesReached(mark) == 0).toList();
  }

  private long timesReached(Mark mark) {
    return counts.getOrDefault(RunLog.nameOf(MARKS, mark), 0L);
  }

  SimulationReport plus(SimulationReport other) {
    SortedMap<String, Long> sums = new TreeMap<>(counts);
    other.counts.forEach((name, count) -> sums.merge(name, count, Long::sum));
    return new SimulationReport(
        runs + other.runs,
        simulated.plus(other.simulated),
        traceHash + other.traceHash,
        Stream.concat(breaches.stream(), other.breaches.stream())
            .sorted(Comparator.comparingLong(Breach::seed))
            .toList(),
        sums);
  }
}

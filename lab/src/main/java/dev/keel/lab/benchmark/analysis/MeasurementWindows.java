package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.benchmark.workload.ScheduledFault;
import dev.keel.lab.benchmark.workload.TimeSpan;
import dev.keel.lab.benchmark.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which phase, fault window or churn window a time falls in. All of it comes from the
 * schedule, and none from what the system did.
 */
final class MeasurementWindows {
  private final Population population;
  private final TimeSpan scored;
  private final long lateJoinNanos;
  private final long[] phaseEndNanos;
  private final List<TimeSpan> faults;
  private final List<List<Population.Replacement>> churnOfGroup;

  MeasurementWindows(Population population) {
    Workload workload = population.workload();
    this.population = population;
    scored = workload.scored();
    lateJoinNanos = workload.lastPhase().fromNanos();
    phaseEndNanos =
        IntStream.range(0, workload.phases().size())
            .mapToLong(phase -> workload.spanOfPhase(phase).toNanos())
            .toArray();
    faults = workload.faults().stream().map(ScheduledFault::window).toList();
    churnOfGroup =
        Stream.<List<Population.Replacement>>generate(ArrayList::new)
            .limit(population.groups().size())
            .toList();
    population
        .churn()
        .forEach(replacement -> churnOfGroup.get(replacement.group()).add(replacement));
  }

  static int second(long nanos) {
    return (int) (nanos / 1_000_000_000);
  }

  /** How many seconds the phases touch. */
  int seconds() {
    return second(scored.toNanos() - 1) + 1;
  }

  boolean isScored(long nanos) {
    return scored.contains(nanos);
  }

  int phase(long nanos) {
    int phase = 0;
    while (nanos >= phaseEndNanos[phase]) {
      phase++;
    }
    return phase;
  }

  long lateJoinNanos() {
    return lateJoinNanos;
  }

  /** What comes after the drain's end does not count. */
  long inTimeOrNever(long nanos) {
    return nanos <= scored.toNanos() + Workload.DRAIN.toNanos() ? nanos : LatencyHistogram.NEVER;
  }

  boolean isInFault(long nanos) {
    for (TimeSpan fault : faults) {
      if (fault.contains(nanos)) {
        return true;
      }
    }
    return false;
  }

  boolean overlapsFault(TimeSpan span) {
    return faults.stream().anyMatch(span::overlaps);
  }

  /** The replacement in whose window the group then is. A group's windows never overlap. */
  Population.@Nullable Replacement churn(int group, long nanos) {
    for (Population.Replacement replacement : churnOfGroup.get(group)) {
      if (replacement.window().contains(nanos)) {
        return replacement;
      }
    }
    return null;
  }

  boolean isPrompt(int group, long nanos) {
    return population.groups().get(group).pace() == Population.Pace.PROMPT
        && churn(group, nanos) == null;
  }
}

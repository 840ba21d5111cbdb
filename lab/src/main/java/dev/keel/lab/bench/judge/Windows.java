package dev.keel.lab.bench.judge;

import dev.keel.lab.workload.Cast;
import dev.keel.lab.workload.Fault;
import dev.keel.lab.workload.Span;
import dev.keel.lab.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Places a time in the run. All of it comes from the schedule, and none from what the system did.
 */
final class Windows {
  private final Cast cast;
  private final Span scored;
  private final long lateJoinNanos;
  private final long[] phaseEndNanos;
  private final List<Span> faults;
  private final List<List<Cast.Replacement>> churnOfGroup;

  Windows(Cast cast) {
    Workload workload = cast.workload();
    this.cast = cast;
    scored = workload.scored();
    lateJoinNanos = workload.lastPhase().fromNanos();
    phaseEndNanos =
        IntStream.range(0, workload.phases().size())
            .mapToLong(phase -> workload.spanOfPhase(phase).toNanos())
            .toArray();
    faults = workload.faults().stream().map(Fault::window).toList();
    churnOfGroup =
        Stream.<List<Cast.Replacement>>generate(ArrayList::new)
            .limit(cast.groups().size())
            .toList();
    cast.churn().forEach(replacement -> churnOfGroup.get(replacement.group()).add(replacement));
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
    return nanos <= scored.toNanos() + Workload.DRAIN.toNanos() ? nanos : Waits.NEVER;
  }

  boolean isInFault(long nanos) {
    for (Span fault : faults) {
      if (fault.contains(nanos)) {
        return true;
      }
    }
    return false;
  }

  boolean overlapsFault(Span span) {
    return faults.stream().anyMatch(span::overlaps);
  }

  /** The replacement in whose window the group then is. A group's windows never overlap. */
  Cast.@Nullable Replacement churn(int group, long nanos) {
    for (Cast.Replacement replacement : churnOfGroup.get(group)) {
      if (replacement.window().contains(nanos)) {
        return replacement;
      }
    }
    return null;
  }

  boolean isPrompt(int group, long nanos) {
    return cast.groups().get(group).pace() == Cast.Pace.PROMPT && churn(group, nanos) == null;
  }
}

package dev.keel.lab.benchmark.workload;

import dev.keel.lab.fault.FaultKind;
import java.util.List;

/**
 * A fault of a workload file, with its start time and targets. {@code forS} is 0 if it is never put
 * right.
 */
public record ScheduledFault(
    double atS, FaultKind kind, ScheduledFault.Target target, int count, double forS) {
  /** The kinds that a workload file may name. */
  static final List<FaultKind> KINDS =
      List.of(
          FaultKind.KILL,
          FaultKind.WIPE,
          FaultKind.RESTART,
          FaultKind.PAUSE,
          FaultKind.STUTTER,
          FaultKind.PARTITION);

  public enum Target {
    MOST_GROUPS,
    MOST_TRAFFIC,
    METADATA,
    PREVIOUS,
    RANDOM
  }

  public TimeSpan window() {
    return TimeSpan.ofSeconds(atS - 2, atS + forS + 10);
  }
}

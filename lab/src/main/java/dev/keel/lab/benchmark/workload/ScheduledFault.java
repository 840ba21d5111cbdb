package dev.keel.lab.benchmark.workload;

/** Something that goes wrong at a set time. {@code forS} is 0 if it is never put right. */
public record ScheduledFault(
    double atS, ScheduledFault.Kind kind, ScheduledFault.Target target, int count, double forS) {
  public enum Kind {
    KILL,
    WIPE,
    RESTART,
    PAUSE,
    STUTTER,
    PARTITION
  }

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

package dev.keel.lab.workload;

/** Something that goes wrong at a set time. {@code forS} is 0 if it is never put right. */
public record Fault(double atS, Fault.Kind kind, Fault.Target target, int count, double forS) {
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

  public Span window() {
    return Span.ofSeconds(atS - 2, atS + forS + 10);
  }
}

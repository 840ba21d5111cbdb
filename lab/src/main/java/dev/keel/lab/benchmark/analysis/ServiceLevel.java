package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.benchmark.workload.ScheduledFault;
import dev.keel.lab.benchmark.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The limits within which a history meets the target. */
final class ServiceLevel {
  private final Scores scores;
  private final Workload workload;
  private final List<String> shortfalls = new ArrayList<>();

  ServiceLevel(Scores scores, Workload workload) {
    this.scores = scores;
    this.workload = workload;
  }

  List<String> shortfalls() {
    none("violations", scores.violationCount());
    none("undelivered", scores.undelivered());
    atMost("steady_p99_ms", scores.steadyP99Ms(), 25);
    none("starved", scores.starved());
    if (hitsOneBrokerAtATime()) {
      atMost("stall_max_ms", scores.stallMaxMs(), 2_000);
      for (Scores.Settling settling : scores.settleS()) {
        atMost("settle_s from " + settling.atS() + " s", settling.seconds(), 5);
      }
    }
    atMost("handover_max_ms for a leave", scores.faultlessHandoverMaxMs().leave(), 2_000);
    atMost("handover_max_ms for a crash", scores.faultlessHandoverMaxMs().crash(), 12_000);
    atMost("handover_max_ms for a freeze", scores.faultlessHandoverMaxMs().freeze(), 12_000);
    return List.copyOf(shortfalls);
  }

  /** A workload with no faults does, too. */
  private boolean hitsOneBrokerAtATime() {
    double allWellS = 0;
    for (ScheduledFault fault : workload.faults()) {
      if (fault.target() != ScheduledFault.Target.PREVIOUS
          && (fault.count() > 1 || fault.atS() < allWellS)) {
        return false;
      }
      allWellS =
          Math.max(
              allWellS, fault.forS() == 0 ? Double.POSITIVE_INFINITY : fault.atS() + fault.forS());
    }
    return true;
  }

  private void none(String name, long count) {
    if (count > 0) {
      shortfalls.add(name + " is " + count + ", not 0");
    }
  }

  private void atMost(String name, @Nullable Double figure, int limit) {
    if (figure != null && figure > limit) {
      shortfalls.add(String.format(Locale.ROOT, "%s is %.1f, over %d", name, figure, limit));
    }
  }
}

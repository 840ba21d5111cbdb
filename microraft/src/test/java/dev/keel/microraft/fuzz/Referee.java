package dev.keel.microraft.fuzz;

import dev.keel.microraft.Breach;
import dev.keel.microraft.Finding;
import io.microraft.RaftRole;
import io.microraft.report.RaftNodeReport;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Sees all that the members do, and keeps the first breach. MicroRaft would swallow a throw. */
final class Referee {
  private final long seed;
  private final Map<Integer, Object> leaders = new HashMap<>();
  private final Map<Long, Long> digests = new HashMap<>();
  private long acknowledgedIndex;
  private @Nullable Finding finding;

  Referee(long seed) {
    this.seed = seed;
  }

  void reported(RaftNodeReport report) {
    if (report.getRole() == RaftRole.LEADER) {
      int term = report.getTerm().getTerm();
      Object first = leaders.computeIfAbsent(term, unused -> report.getEndpoint());
      if (!first.equals(report.getEndpoint())) {
        found(Breach.TWO_LEADERS_IN_A_TERM, first + " and " + report.getEndpoint() + " in " + term);
      }
    }
  }

  /**
   * A digest covers every write up to its index, so one that is missing shows in all later ones.
   */
  void applied(long index, long digest) {
    if (digests.computeIfAbsent(index, unused -> digest) != digest) {
      found(
          index <= acknowledgedIndex ? Breach.ACKNOWLEDGED_WRITE_LOST : Breach.REPLICAS_DIVERGED,
          "at index " + index);
    }
  }

  void acknowledged(long index) {
    acknowledgedIndex = Math.max(acknowledgedIndex, index);
  }

  long acknowledgedIndex() {
    return acknowledgedIndex;
  }

  void read(long acknowledgedBefore, long seenIndex) {
    if (seenIndex < acknowledgedBefore) {
      found(Breach.STALE_READ, "saw index " + seenIndex + " after " + acknowledgedBefore);
    }
  }

  void found(Breach breach, String detail) {
    if (finding == null) {
      finding = new Finding(seed, breach, detail);
    }
  }

  boolean hasFound() {
    return finding != null;
  }

  Optional<Finding> finding() {
    return Optional.ofNullable(finding);
  }
}

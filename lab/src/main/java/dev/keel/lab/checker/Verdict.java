package dev.keel.lab.checker;

import java.util.List;
import java.util.Map;

/**
 * What a check found.
 *
 * @param violations the first few of each promise
 * @param reached how often the run came to each hard case, if it did
 */
public record Verdict(List<Violation> violations, Map<CoverageCase, Long> reached) {
  public record Violation(Promise promise, String evidence) {}
}

package dev.keel.lab.history;

import dev.keel.lab.history.Verdict.Violation;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** A verdict in the making. */
final class Findings {
  /** One fault tends to break a promise for thousands of records. */
  private static final int KEPT_FOR_A_PROMISE = 10;

  private final List<Violation> violations = new ArrayList<>();
  private final Map<Promise, Integer> breaches = new EnumMap<>(Promise.class);
  private final Map<HardCase, Long> reached = new EnumMap<>(HardCase.class);

  void breach(Promise promise, String evidence) {
    if (breaches.merge(promise, 1, Integer::sum) <= KEPT_FOR_A_PROMISE) {
      violations.add(new Violation(promise, evidence));
    }
  }

  void reach(HardCase hardCase) {
    reached.merge(hardCase, 1L, Long::sum);
  }

  Verdict verdict() {
    return new Verdict(violations, reached);
  }
}

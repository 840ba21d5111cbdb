package dev.keel.lab.checker;

import dev.keel.lab.checker.rules.RuleContext;
import dev.keel.lab.checker.rules.ViolationKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Collects violations and coverage counts during a check, and builds the {@link Verdict}. */
final class VerdictBuilder implements RuleContext {
  /** One fault tends to break a promise for thousands of records. */
  private static final int KEPT_FOR_A_PROMISE = 10;

  private final List<Verdict.Violation> violations = new ArrayList<>();
  private final Map<Promise, Integer> breaches = new EnumMap<>(Promise.class);
  private final Map<CoverageCase, Long> reached = new EnumMap<>(CoverageCase.class);

  @Override
  public boolean precedes(long firstNanos, long secondNanos) {
    return firstNanos < secondNanos;
  }

  @Override
  public void report(ViolationKind kind, Supplier<String> evidence) {
    breach(
        switch (kind) {
          case LOST, UNREADABLE -> Promise.NO_LOSS;
          case INVENTED -> Promise.NO_INVENTION;
          case STORED_TWICE, VANISHED -> Promise.STORED_ONCE;
          case LOG_OUT_OF_ORDER -> Promise.ACKNOWLEDGMENT_ORDER;
          case SKIPPED -> Promise.NO_GAPS;
          case READ_OUT_OF_ORDER, REPEATED -> Promise.NO_REPLAY;
          case TWO_HOLDERS -> Promise.ONE_MEMBER_FOR_A_KEY;
          case COMMITTED_TWICE, REPLAYED -> Promise.BILLED_ONCE;
        },
        "%s",
        evidence.get());
  }

  @SuppressWarnings("AnnotateFormatMethod") // That would take a library for one annotation.
  void breach(Promise promise, String evidence, Object... details) {
    if (breaches.merge(promise, 1, Integer::sum) <= KEPT_FOR_A_PROMISE) {
      violations.add(new Verdict.Violation(promise, evidence.formatted(details)));
    }
  }

  void reach(CoverageCase coverageCase) {
    reached.merge(coverageCase, 1L, Long::sum);
  }

  Verdict verdict() {
    return new Verdict(violations, reached);
  }
}

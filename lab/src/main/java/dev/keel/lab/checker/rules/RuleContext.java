package dev.keel.lab.checker.rules;

import java.util.function.Supplier;

/** Gives the rules the clock error to allow for, and receives their violations. */
public interface RuleContext {
  /** Whether one thing surely happened before another. */
  boolean precedes(long firstNanos, long secondNanos);

  void report(ViolationKind kind, Supplier<String> evidence);
}

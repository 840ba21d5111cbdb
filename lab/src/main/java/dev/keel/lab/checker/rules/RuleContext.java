package dev.keel.lab.checker.rules;

import java.util.function.Supplier;

/** Whoever applies the rules: it knows how far clocks can be trusted, and takes the breaches. */
public interface RuleContext {
  /** Whether one thing surely happened before another. */
  boolean precedes(long firstNanos, long secondNanos);

  void report(ViolationKind kind, Supplier<String> evidence);
}

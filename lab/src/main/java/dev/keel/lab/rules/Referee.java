package dev.keel.lab.rules;

import java.util.function.Supplier;

/** Whoever applies the rules: it knows how far clocks can be trusted, and takes the breaches. */
public interface Referee {
  /** Whether one thing surely happened before another. */
  boolean precedes(long firstNanos, long secondNanos);

  void report(Breach kind, Supplier<String> evidence);
}

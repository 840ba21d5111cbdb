package dev.keel.simulator;

import java.util.random.RandomGenerator;

/** A uniformly distributed delay. */
record Latency(long minNanos, long maxNanos) {
  static Latency micros(long least, long most) {
    return new Latency(least * 1_000, most * 1_000);
  }

  Latency stretchedBy(long extraNanos) {
    return new Latency(minNanos, maxNanos + extraNanos);
  }

  Latency delayedBy(long nanos) {
    return new Latency(minNanos + nanos, maxNanos + nanos);
  }

  long drawNanos(RandomGenerator random) {
    return random.nextLong(minNanos, maxNanos + 1);
  }
}

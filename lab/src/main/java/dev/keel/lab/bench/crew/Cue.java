package dev.keel.lab.bench.crew;

import dev.keel.lab.bench.generator.Counts;
import dev.keel.lab.bench.generator.Share;
import java.util.List;

/** What the conductor tells a generator process. Each is answered with a {@link Status}. */
sealed interface Cue {
  record SetUp(Script script, List<String> brokers, Share share) implements Cue {}

  record Report() implements Cue {}

  /** {@code zeroNanoTime} is on the generator's own clock. */
  record Begin(long zeroNanoTime) implements Cue {}

  record EndDrain() implements Cue {}

  record Audit() implements Cue {}

  /** After its answer come the trace's length and its bytes, and then the process ends. */
  record HandIn() implements Cue {}

  record Status(long nanoTime, Counts counts) {}
}

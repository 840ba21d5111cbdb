package dev.keel.lab.bench.crew;

import dev.keel.lab.bench.generator.Counts;
import dev.keel.lab.bench.generator.Share;
import dev.keel.protocol.codec.Tag;
import java.util.List;

/** What the conductor tells a generator process. Each is answered with a {@link Status}. */
sealed interface Cue {
  @Tag(1)
  record SetUp(Script script, List<String> brokers, Share share) implements Cue {}

  @Tag(2)
  record Report() implements Cue {}

  /** {@code zeroNanoTime} is on the generator's own clock. */
  @Tag(3)
  record Begin(long zeroNanoTime) implements Cue {}

  @Tag(4)
  record EndDrain() implements Cue {}

  @Tag(5)
  record Audit() implements Cue {}

  /** After its answer come the trace's length and its bytes, and then the process ends. */
  @Tag(6)
  record HandIn() implements Cue {}

  record Status(long nanoTime, Counts counts) {}
}

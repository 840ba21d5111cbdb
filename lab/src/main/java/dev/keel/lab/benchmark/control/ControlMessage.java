package dev.keel.lab.benchmark.control;

import dev.keel.lab.benchmark.generator.GeneratorCounts;
import dev.keel.lab.benchmark.generator.GeneratorShard;
import dev.keel.protocol.Tag;
import java.util.List;

/**
 * A command from the controller of a run to a generator process. Each is answered with a {@link
 * Status}.
 */
sealed interface ControlMessage {
  @Tag(1)
  record SetUp(RunSpec runSpec, List<String> brokers, GeneratorShard share)
      implements ControlMessage {}

  @Tag(2)
  record Report() implements ControlMessage {}

  /** {@code zeroNanoTime} is on the generator's own clock. */
  @Tag(3)
  record Begin(long zeroNanoTime) implements ControlMessage {}

  @Tag(4)
  record EndDrain() implements ControlMessage {}

  @Tag(5)
  record Audit() implements ControlMessage {}

  /** After its answer come the trace's length and its bytes, and then the process ends. */
  @Tag(6)
  record HandIn() implements ControlMessage {}

  record Status(long nanoTime, GeneratorCounts counts) {}
}

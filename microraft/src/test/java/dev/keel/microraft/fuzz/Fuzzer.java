package dev.keel.microraft.fuzz;

import dev.keel.microraft.Finding;
import java.util.Optional;
import java.util.function.LongFunction;

/** Runs one seed on whichever MicroRaft this class was linked to. Any thread may call it. */
public final class Fuzzer implements LongFunction<Optional<Finding>> {
  @Override
  public Optional<Finding> apply(long seed) {
    return new Trial(seed, false).run();
  }

  /** Needs the patches, since the released jar has no joint configurations. */
  public static Optional<Finding> withMoves(long seed) {
    return new Trial(seed, true).run();
  }
}

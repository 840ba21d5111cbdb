package dev.keel.client.internal.read;

import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;

/**
 * How far the application has consumed one topic.
 *
 * @param wanted those of its keys that are still being read
 * @param handedOut the positions as of the last record given out; only these have to be committed
 */
record ConsumedPosition(KeySet wanted, StepFunction positions, StepFunction handedOut) {
  /** Goes back, as if the records from {@code firsts} on had not been given out. */
  ConsumedPosition rewoundTo(StepFunction firsts) {
    return new ConsumedPosition(wanted, positions.loweredTo(firsts), handedOut.loweredTo(firsts));
  }

  /** Moves on to {@code reached}, over some records or over none. */
  ConsumedPosition advancedTo(StepFunction reached, boolean overRecords) {
    return new ConsumedPosition(
        wanted, positions.max(reached), overRecords ? handedOut.max(reached) : handedOut);
  }
}

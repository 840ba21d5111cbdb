package dev.keel.protocol.topic;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;

/**
 * A range that was first split after retention had deleted its records below {@code position}.
 * Nobody knows which half they were in, so a cursor below that is known to have expired only while
 * it covers the whole range.
 */
public record SharedFloor(KeyRange keys, long position) {
  public boolean isPassedBy(StepFunction positions) {
    return KeySet.of(keys).select(positions).lowest() >= position;
  }
}

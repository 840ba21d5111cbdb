package dev.keel.protocol.topic;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;

/**
 * A range whose records below {@code position} are gone, and nobody knows which keys they had: it
 * was first split after retention had deleted them, or no copy was left to read. So a cursor below
 * that is known to have missed one only while it covers the whole range.
 */
public record SharedFloor(KeyRange keys, long position) {
  public boolean isPassedBy(StepFunction positions) {
    return KeySet.of(keys).select(positions).lowest() >= position;
  }

  public boolean isAboveAllOf(StepFunction cursor) {
    KeySet range = KeySet.of(keys);
    return KeySet.where(range.select(cursor), at -> at < position).equals(range);
  }
}

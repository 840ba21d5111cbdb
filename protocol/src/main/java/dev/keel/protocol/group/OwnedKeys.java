package dev.keel.protocol.group;

import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.TopicName;

/**
 * The keys of one topic that a member holds.
 *
 * @param since for each of them, the generation from which the member has held it unbroken
 * @param revoking those of them that it is asked to commit and release
 */
public record OwnedKeys(TopicName topic, StepFunction since, KeySet revoking) {
  public KeySet keys() {
    return new KeySet(since);
  }

  public boolean holdsAll(KeySet wanted) {
    return !wanted.membership().exceeds(since);
  }

  public OwnedKeys without(KeySet gone) {
    return new OwnedKeys(topic, keys().minus(gone).select(since), revoking.minus(gone));
  }

  /** What a cursor issued in {@code generation} says of the keys that have been lost since. */
  public StepFunction lostPositions(StepFunction positions, Generation generation) {
    return KeySet.ALL.minus(heldSince(generation)).select(positions);
  }

  /** The keys that a cursor issued in {@code generation} still speaks for. */
  public KeySet heldSince(Generation generation) {
    return KeySet.where(since, first -> first <= generation.value());
  }
}

package dev.keel.protocol.group;

import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.TopicName;

/**
 * The keys of one topic that a group member owns.
 *
 * @param since for each key, the generation since which the member has owned it without a break
 * @param revoking the keys that the member is asked to commit and release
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

  /** The positions, of a cursor issued in {@code generation}, for the keys lost since then. */
  public StepFunction lostPositions(StepFunction positions, Generation generation) {
    return KeySet.ALL.minus(heldSince(generation)).select(positions);
  }

  /** The keys that a cursor issued in {@code generation} may still commit. */
  public KeySet heldSince(Generation generation) {
    return KeySet.where(since, first -> first <= generation.value());
  }
}

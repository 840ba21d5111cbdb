package dev.keel.broker.group.state;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import java.util.Arrays;

/**
 * A group's committed positions in one topic: {@link StepFunction} that can be raised in place. It
 * is all that most commits change, and a new object for each would live just long enough to be
 * copied by every collection.
 *
 * @param starts may divide the keys where the values do not differ
 */
@SuppressWarnings("ArrayRecordComponent")
public record CommittedPositions(long[] starts, long[] values) {
  private static final int MAX_SPARE_STEPS = 64;

  static CommittedPositions of(StepFunction steps) {
    return new CommittedPositions(steps.starts(), steps.values().clone());
  }

  /** The positions as they are now. Later commits do not show in the result. */
  public StepFunction steps() {
    if (values.length == 1) {
      return StepFunction.flat(values[0]);
    }
    StepFunction.Builder steps = new StepFunction.Builder();
    for (int i = 0; i < starts.length; i++) {
      steps.add(starts[i], i + 1 < starts.length ? starts[i + 1] : KeyRange.SPACE, values[i]);
    }
    return steps.build();
  }

  /**
   * Copies in the values of {@code next}, unless that divides the keys where this does not. Nor
   * does it if {@code next} is much coarser, so that a cursor that was once finely cut gives its
   * room back.
   */
  boolean overwrite(StepFunction next) {
    if (starts.length > next.size() + MAX_SPARE_STEPS) {
      return false;
    }
    for (long start : next.starts()) {
      if (Arrays.binarySearch(starts, start) < 0) {
        return false;
      }
    }
    for (int i = 0; i < starts.length; i++) {
      values[i] = next.at(starts[i]);
    }
    return true;
  }
}

package dev.keel.broker.topic.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.topic.SharedFloor;
import org.junit.jupiter.api.Test;

/**
 * Records were seen up to 3 on the left and 5 on the right, and nobody could read those up to 9.
 */
class FloorTest {
  private final Floor floor =
      Floor.exactly(at(3, 5)).max(Floor.over(new SharedFloor(KeyRange.ALL, 9)));

  @Test
  void aCursorHasCertainlyMissedOnlyWhatWasSeenOrWhatAllItsKeysAreBelow() {
    assertThat(floor.hasOvertaken(at(9, 4))).isTrue();
    assertThat(floor.hasOvertaken(at(8, 8))).isTrue();

    assertThat(floor.hasOvertaken(at(9, 5))).isFalse();
    assertThat(floor.hasOvertaken(at(StepFunction.ABSENT, 5))).isFalse();
    assertThat(floor.isAbove(at(9, 5))).isTrue();
    assertThat(floor.isAbove(at(9, 9))).isFalse();
  }

  @Test
  void laterRecordsOfEveryKeyMakeItExactAgain() {
    assertThat(floor.max(Floor.exactly(at(12, 5))).isExact()).isFalse();
    assertThat(floor.max(Floor.exactly(at(12, 10)))).isEqualTo(Floor.exactly(at(12, 10)));
  }

  private static StepFunction at(long left, long right) {
    return StepFunction.over(KeyRange.ALL.halves().getFirst(), left)
        .max(StepFunction.over(KeyRange.ALL.halves().getLast(), right));
  }
}

package dev.keel.broker.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.protocol.keys.StepFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommittedPositionsTest {
  @Test
  void aCursorThatIsNoLongerFinelyCutIsNotRaisedInPlace() {
    assertThat(cutInto(8).overwrite(StepFunction.flat(1_000))).isTrue();
    assertThat(cutInto(400).overwrite(StepFunction.flat(1_000))).isFalse();
  }

  private static CommittedPositions cutInto(int steps) {
    long[] rising = LongStream.range(0, steps).toArray();
    return CommittedPositions.of(new StepFunction(rising, rising));
  }
}

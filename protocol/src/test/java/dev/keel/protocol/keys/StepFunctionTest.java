package dev.keel.protocol.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class StepFunctionTest {
  private static final int CELLS = 16;
  private static final long CELL = KeyRange.SPACE / CELLS;

  /** The model is an array with one value for each sixteenth of the space. Half are flat. */
  @Provide
  Arbitrary<long[]> cells() {
    Arbitrary<Long> values = Arbitraries.longs().between(StepFunction.ABSENT, 3);
    return Arbitraries.oneOf(
        values.array(long[].class).ofSize(CELLS),
        values.map(value -> LongStream.generate(() -> value).limit(CELLS).toArray()));
  }

  @Property
  void maxIsPointwiseAndHasOneFormWhicheverWayItIsReached(
      @ForAll("cells") long[] a, @ForAll("cells") long[] b) {
    long[] expected = IntStream.range(0, CELLS).mapToLong(i -> Math.max(a[i], b[i])).toArray();

    assertThat(steps(a).max(steps(b))).isEqualTo(steps(expected)).isEqualTo(steps(b).max(steps(a)));
    assertThat(steps(a).exceeds(steps(b))).isEqualTo(!Arrays.equals(expected, b));
  }

  @Property
  void aValueHoldsFromTheFirstHashOfItsStepToTheLast(@ForAll("cells") long[] cells) {
    for (int i = 0; i < CELLS; i++) {
      assertThat(steps(cells).at(i * CELL)).isEqualTo(cells[i]);
      assertThat(steps(cells).at((i + 1) * CELL - 1)).isEqualTo(cells[i]);
    }
  }

  @Property
  void aSetAndItsComplementDivideAFunctionBetweenThem(
      @ForAll("cells") long[] values, @ForAll("cells") long[] marks) {
    KeySet some = new KeySet(steps(marks));
    KeySet rest = KeySet.ALL.minus(some);

    assertThat(some.select(steps(values)).max(rest.select(steps(values)))).isEqualTo(steps(values));
    assertThat(some.select(rest.select(steps(values)))).isEqualTo(StepFunction.NONE);
  }

  @Property
  void selectingKeepsTheValuesOfTheSetsKeysAndNoOthers(
      @ForAll("cells") long[] values, @ForAll("cells") long[] marks) {
    assertThat(new KeySet(steps(marks)).select(steps(values)))
        .isEqualTo(
            steps(values)
                .combine(
                    steps(marks), (value, mark) -> mark == StepFunction.ABSENT ? mark : value));
  }

  @Property
  void raisingNeverMakesAKeyPresent(@ForAll("cells") long[] cells) {
    assertThat(new KeySet(steps(cells).raisedTo(9))).isEqualTo(new KeySet(steps(cells)));
  }

  @Test
  void stepsOutOfOrderAreRejected() {
    assertThatThrownBy(() -> new StepFunction(new long[] {0, 9, 5}, new long[] {1, 2, 3}))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void threeRangesAreTwoQuartersAndAHalf() {
    assertThat(KeyRange.cut(3))
        .extracting(KeyRange::width)
        .containsExactly(1L << 30, 1L << 30, 1L << 31);
  }

  /** Stored records lie where this hash put them, so it can never change. */
  @Test
  void theHashOfAKeyIsTheUpperHalfOfItsXxh3() {
    assertThat(KeyRange.hash(Bytes.EMPTY)).isEqualTo(0x2D068005L);
  }

  private static StepFunction steps(long[] cells) {
    StepFunction.Builder builder = new StepFunction.Builder();
    for (int i = 0; i < CELLS; i++) {
      builder.add(i * CELL, (i + 1) * CELL, cells[i]);
    }
    return builder.build();
  }
}

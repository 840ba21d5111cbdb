package dev.keel.protocol.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A step function from key hash to a number, such as a position. Where it says nothing of a key,
 * its value is {@link #ABSENT}, which is lower than every other. Neighbouring steps always differ,
 * so its size follows its shape and not how it came about.
 *
 * @param starts the first hash of each step, rising from 0
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are never changed; equals is overridden.
public record StepFunction(long[] starts, long[] values) {
  public static final long ABSENT = -1;

  /** The starts of every function that has one step, as most have. */
  private static final long[] ONE_STEP = {0};

  public static final StepFunction NONE = new StepFunction(ONE_STEP, new long[] {ABSENT});
  public static final StepFunction ZERO = new StepFunction(ONE_STEP, new long[] {0});

  /** One step: the value of the hashes from {@code from} up to {@code to}. */
  public record Step(long from, long to, long value) {}

  public StepFunction {
    boolean valid =
        starts.length > 0
            && starts.length == values.length
            && starts[0] == 0
            && values[0] >= ABSENT;
    for (int i = 1; valid && i < starts.length; i++) {
      valid =
          starts[i - 1] < starts[i]
              && starts[i] < KeyRange.SPACE
              && values[i] >= ABSENT
              && values[i] != values[i - 1];
    }
    if (!valid) {
      throw new IllegalArgumentException("Not a step function over key hashes.");
    }
    starts = starts.length == 1 ? ONE_STEP : starts;
  }

  /** Has {@code value} at every key. */
  public static StepFunction flat(long value) {
    return value == 0
        ? ZERO
        : value == ABSENT ? NONE : new StepFunction(ONE_STEP, new long[] {value});
  }

  /** Has {@code value} over {@code keys}, and is absent elsewhere. */
  public static StepFunction over(KeyRange keys, long value) {
    return keys.width() == KeyRange.SPACE
        ? flat(value)
        : new Builder().add(keys.from(), keys.to(), value).build();
  }

  /** The {@link #max} of them all, by halves: one by one would take quadratic time. */
  public static StepFunction maxOf(List<StepFunction> parts) {
    if (parts.size() <= 1) {
      return parts.isEmpty() ? NONE : parts.getFirst();
    }
    int half = parts.size() / 2;
    return maxOf(parts.subList(0, half)).max(maxOf(parts.subList(half, parts.size())));
  }

  public long at(long hash) {
    return values[stepAt(hash)];
  }

  /** The steps that are not absent, in order. */
  public List<Step> present() {
    List<Step> present = new ArrayList<>(starts.length);
    for (int i = 0; i < starts.length; i++) {
      if (values[i] != ABSENT) {
        present.add(new Step(starts[i], endOf(i), values[i]));
      }
    }
    return present;
  }

  /** How many steps there are, absent ones included. Its cost in memory and time follows this. */
  public int size() {
    return starts.length;
  }

  public boolean isEmpty() {
    return values.length == 1 && values[0] == ABSENT;
  }

  /** The lowest value that is present, or {@link #ABSENT} if none is. */
  public long lowest() {
    long lowest = ABSENT;
    for (long value : values) {
      lowest = lowest == ABSENT || (value != ABSENT && value < lowest) ? value : lowest;
    }
    return lowest;
  }

  public long highest() {
    long highest = ABSENT;
    for (long value : values) {
      highest = Math.max(highest, value);
    }
    return highest;
  }

  /** The pointwise maximum, which is present wherever either is. */
  public StepFunction max(StepFunction other) {
    return combine(other, Math::max);
  }

  /** Whether this is higher than {@code other} for some key. */
  public boolean exceeds(StepFunction other) {
    return other.size() == 1 ? highest() > other.values[0] : !max(other).equals(other);
  }

  /** This function where it is higher than {@code other}, and absent elsewhere. */
  public StepFunction above(StepFunction other) {
    return combine(other, (mine, theirs) -> mine > theirs ? mine : ABSENT);
  }

  /** Lifts the values that are present to at least {@code floor}'s. */
  public StepFunction raisedTo(StepFunction floor) {
    return combine(floor, (value, least) -> value == ABSENT ? ABSENT : Math.max(value, least));
  }

  /** Lifts the values that are present to at least {@code floor}. */
  public StepFunction raisedTo(long floor) {
    return map(value -> Math.max(value, floor));
  }

  /** Lowers the values that are present to at most {@code ceiling}'s, where that has any. */
  public StepFunction loweredTo(StepFunction ceiling) {
    return combine(ceiling, (value, most) -> most == ABSENT ? value : Math.min(value, most));
  }

  /** Changes the values that are present. */
  public StepFunction map(LongUnaryOperator change) {
    if (size() == 1) {
      return isEmpty() ? NONE : flatAt(change.applyAsLong(values[0]));
    }
    return combine(NONE, (value, unused) -> value == ABSENT ? ABSENT : change.applyAsLong(value));
  }

  /**
   * This function where {@code mask} is present. It passes over the other steps by searching, so
   * cutting a long cursor into its ranges does not take the whole cursor's time for each.
   */
  StepFunction where(StepFunction mask) {
    if (mask.size() == 1) {
      return mask.isEmpty() ? NONE : size() == 1 ? flatAt(values[0]) : this;
    }
    Builder result = new Builder();
    for (int part = 0; part < mask.size(); part++) {
      long to = mask.values[part] == ABSENT ? 0 : mask.endOf(part);
      long from = mask.starts[part];
      for (int step = stepAt(from); from < to; from = endOf(step++)) {
        result.add(from, Math.min(endOf(step), to), values[step]);
      }
    }
    return result.build();
  }

  /** Applies {@code operator} at every key, absent values included. */
  public StepFunction combine(StepFunction other, LongBinaryOperator operator) {
    if (size() == 1 && other.size() == 1) {
      long value = operator.applyAsLong(values[0], other.values[0]);
      return value == values[0] ? flatAt(value) : other.flatAt(value);
    }
    Builder result = new Builder();
    int mine = 0;
    int theirs = 0;
    for (long from = 0; from < KeyRange.SPACE; ) {
      long to = Math.min(endOf(mine), other.endOf(theirs));
      result.add(from, to, operator.applyAsLong(values[mine], other.values[theirs]));
      mine += endOf(mine) == to ? 1 : 0;
      theirs += other.endOf(theirs) == to ? 1 : 0;
      from = to;
    }
    return result.build();
  }

  /**
   * For a function of one step. It gives the shared ones first, since groups keep many of those.
   */
  private StepFunction flatAt(long value) {
    return value > 0 && value == values[0] ? this : flat(value);
  }

  private int stepAt(long hash) {
    int found = Arrays.binarySearch(starts, hash);
    return found >= 0 ? found : -found - 2;
  }

  private long endOf(int step) {
    return step + 1 < starts.length ? starts[step + 1] : KeyRange.SPACE;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StepFunction that
        && Arrays.equals(starts, that.starts)
        && Arrays.equals(values, that.values);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(starts) + Arrays.hashCode(values);
  }

  @Override
  public String toString() {
    return present().stream()
        .map(step -> "%08x-%08x=%d".formatted(step.from(), step.to() - 1, step.value()))
        .toList()
        .toString();
  }

  /** Takes steps from left to right. Whatever is skipped is absent. */
  public static final class Builder {
    private long[] starts = new long[2];
    private long[] values = new long[2];
    private int size;
    private long reached;

    public Builder add(long from, long to, long value) {
      if (from > reached) {
        step(reached, ABSENT);
      }
      step(from, value);
      reached = to;
      return this;
    }

    public StepFunction build() {
      if (reached < KeyRange.SPACE) {
        step(reached, ABSENT);
      }
      if (size == 1) {
        return flat(values[0]);
      }
      return new StepFunction(Arrays.copyOf(starts, size), Arrays.copyOf(values, size));
    }

    private void step(long start, long value) {
      if (size > 0 && values[size - 1] == value) {
        return;
      }
      if (size == starts.length) {
        starts = Arrays.copyOf(starts, 2 * size);
        values = Arrays.copyOf(values, 2 * size);
      }
      starts[size] = start;
      values[size] = value;
      size++;
    }
  }
}

package dev.keel.protocol.keys;

import java.util.function.LongPredicate;

/** Any set of key hashes: those for which {@code membership} is present. */
public record KeySet(StepFunction membership) {
  public static final KeySet NONE = new KeySet(StepFunction.NONE);
  public static final KeySet ALL = new KeySet(StepFunction.ZERO);

  public KeySet {
    membership = membership.map(value -> 0);
  }

  public static KeySet of(KeyRange range) {
    return new KeySet(StepFunction.over(range, 0));
  }

  /** The keys at which {@code steps} has a value that passes {@code test}. */
  public static KeySet where(StepFunction steps, LongPredicate test) {
    return new KeySet(steps.map(value -> test.test(value) ? 0 : StepFunction.ABSENT));
  }

  public boolean isEmpty() {
    return membership.isEmpty();
  }

  public boolean contains(long hash) {
    return membership.at(hash) != StepFunction.ABSENT;
  }

  public boolean containsAll(KeySet other) {
    return !other.membership.exceeds(membership);
  }

  public KeySet plus(KeySet other) {
    return new KeySet(membership.max(other.membership));
  }

  public KeySet minus(KeySet other) {
    return new KeySet(
        membership.combine(
            other.membership,
            (mine, theirs) -> theirs == StepFunction.ABSENT ? mine : StepFunction.ABSENT));
  }

  /** What {@code steps} says of these keys, and nothing of any other. */
  public StepFunction select(StepFunction steps) {
    return steps.where(membership);
  }

  /** Has {@code value} over these keys, and is absent elsewhere. */
  public StepFunction at(long value) {
    return membership.map(present -> value);
  }

  /** The part of the whole key space that this is, from 0 to 1. */
  public double share() {
    return membership.present().stream().mapToDouble(step -> step.to() - step.from()).sum()
        / KeyRange.SPACE;
  }
}

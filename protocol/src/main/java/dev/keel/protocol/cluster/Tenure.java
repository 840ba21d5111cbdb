package dev.keel.protocol.cluster;

import java.util.random.RandomGenerator;

/**
 * A stretch of a disk's life in which it provably lost no flushed write. A replica counts in a
 * majority only in the tenure that its replica set has admitted.
 *
 * @param value its high half counts, and its low half is random, as a restored disk repeats a count
 */
public record Tenure(long value) implements Comparable<Tenure> {
  /** That of a disk which has been unbroken since it was made. Every replica set admits it. */
  public static final Tenure FIRST = new Tenure(0);

  /** A later tenure, which no copy of the disk has had. */
  public Tenure next(RandomGenerator random) {
    long count = (value >>> Integer.SIZE) + 1;
    return new Tenure((count << Integer.SIZE) | Integer.toUnsignedLong(random.nextInt()));
  }

  /**
   * The next, for a start without a proof. Its count is at least that of the boot, which dates it.
   */
  public Tenure nextAt(Boot boot, RandomGenerator random) {
    return new Tenure(Math.max(value, boot.value() - (1L << Integer.SIZE))).next(random);
  }

  /** It may err towards true. */
  public boolean beganAfter(Boot boot) {
    return value >>> Integer.SIZE > boot.value() >>> Integer.SIZE;
  }

  public boolean isAfter(Tenure other) {
    return value > other.value;
  }

  @Override
  public int compareTo(Tenure other) {
    return Long.compare(value, other.value);
  }
}

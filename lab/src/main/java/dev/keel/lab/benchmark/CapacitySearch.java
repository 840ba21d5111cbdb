package dev.keel.lab.benchmark;

import java.io.IOException;

/** Finds, to within 5%, the largest factor on every rate at which a run still meets the target. */
public final class CapacitySearch {
  private static final double PRECISION = 1.05;

  /** Below this share of the first factor, the system is taken to have no capacity at all. */
  private static final double GIVE_UP_AT = 1.0 / 64;

  /** Makes one run, and says whether it met the target. */
  public interface Trial {
    boolean meetsTargetAt(double factor) throws IOException, InterruptedException;
  }

  private CapacitySearch() {}

  /** Doubles or halves until the limit lies between two runs, and then narrows the gap. */
  public static double search(double first, Trial trial) throws IOException, InterruptedException {
    double met = 0;
    double missed = Double.POSITIVE_INFINITY;
    for (double factor = first; missed / met > PRECISION && factor >= first * GIVE_UP_AT; ) {
      if (trial.meetsTargetAt(factor)) {
        met = factor;
      } else {
        missed = factor;
      }
      factor =
          met == 0 ? factor / 2 : Double.isInfinite(missed) ? factor * 2 : Math.sqrt(met * missed);
    }
    return met;
  }
}

package dev.keel.lab.benchmark.workload;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Relative weights of ranks, counted from 0, to draw from or to apportion by. */
final class Weights {
  private final double[] shares;

  // Walker's alias table: a draw picks a column, and then either its own rank or its alias.
  private final double[] keep;
  private final int[] alias;

  /** Spares a draw the table, which for many ranks does not stay in the cache. */
  private final boolean even;

  Weights(double[] weights) {
    even = Arrays.stream(weights).distinct().count() == 1;
    double total = Arrays.stream(weights).sum();
    shares = Arrays.stream(weights).map(weight -> weight / total).toArray();
    keep = Arrays.stream(shares).map(share -> share * weights.length).toArray();
    alias = IntStream.range(0, weights.length).toArray();
    Deque<Integer> under = new ArrayDeque<>();
    Deque<Integer> over = new ArrayDeque<>();
    for (int rank = 0; rank < keep.length; rank++) {
      (keep[rank] < 1 ? under : over).push(rank);
    }
    while (!under.isEmpty() && !over.isEmpty()) {
      int small = under.pop();
      int large = over.pop();
      alias[small] = large;
      keep[large] -= 1 - keep[small];
      (keep[large] < 1 ? under : over).push(large);
    }
  }

  static Weights zipf(int ranks, double exponent) {
    return new Weights(
        IntStream.rangeClosed(1, ranks)
            .mapToDouble(rank -> StrictMath.pow(rank, -exponent))
            .toArray());
  }

  double share(int rank) {
    return shares[rank];
  }

  int draw(RandomGenerator random) {
    double point = random.nextDouble() * keep.length;
    int column = (int) point;
    return even || point - column < keep[column] ? column : alias[column];
  }

  /**
   * Shares out whole items by largest remainder, ties to the lower rank. Remainders are rounded, so
   * that an error in the last digit breaks no tie.
   */
  int[] apportion(int items) {
    int[] counts = Arrays.stream(shares).mapToInt(share -> (int) (share * items)).toArray();
    IntStream.range(0, shares.length)
        .boxed()
        .sorted(
            Comparator.comparingLong(
                rank -> Math.round((counts[rank] - shares[rank] * items) * 1e9)))
        .limit(items - Arrays.stream(counts).sum())
        .toList()
        .forEach(rank -> counts[rank]++);
    return counts;
  }
}

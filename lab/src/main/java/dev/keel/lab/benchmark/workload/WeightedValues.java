package dev.keel.lab.benchmark.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Values with relative weights. */
public record WeightedValues(List<WeightedValues.Part> parts) {
  public record Part(int value, double weight) {}

  public static WeightedValues of(int value) {
    return new WeightedValues(List.of(new Part(value, 1)));
  }

  public double mean() {
    return parts.stream().mapToDouble(part -> part.value() * part.weight()).sum()
        / parts.stream().mapToDouble(Part::weight).sum();
  }

  Weights weights() {
    return new Weights(parts.stream().mapToDouble(Part::weight).toArray());
  }

  /** Shares {@code count} items out among the values, and shuffles them. */
  List<Integer> deal(int count, RandomGenerator random) {
    int[] shares = weights().apportion(count);
    List<Integer> dealt = new ArrayList<>();
    for (int i = 0; i < shares.length; i++) {
      dealt.addAll(Collections.nCopies(shares[i], parts.get(i).value()));
    }
    Collections.shuffle(dealt, random);
    return dealt;
  }
}

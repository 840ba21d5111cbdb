package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.checker.rules.ViolationKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Counts breaches, and keeps the first few of each kind in words. */
final class ViolationCounts {
  private static final int EXAMPLES = 3;

  private final Map<ViolationKind, Found> found = new EnumMap<>(ViolationKind.class);

  private static final class Found {
    final List<String> examples = new ArrayList<>();
    long count;
  }

  void add(ViolationKind kind, Supplier<String> example) {
    Found ofKind = found(kind);
    if (ofKind.count++ < EXAMPLES) {
      ofKind.examples.add(example.get());
    }
  }

  void merge(ViolationCounts other) {
    other.found.forEach(
        (kind, theirs) -> {
          found(kind).count += theirs.count;
          found(kind).examples.addAll(theirs.examples);
        });
  }

  List<Scores.Violations> byKind() {
    List<Scores.Violations> byKind = new ArrayList<>();
    found.forEach(
        (kind, of) ->
            byKind.add(
                new Scores.Violations(
                    kind, of.count, of.examples.stream().sorted().limit(EXAMPLES).toList())));
    return byKind;
  }

  private Found found(ViolationKind kind) {
    return found.computeIfAbsent(kind, unused -> new Found());
  }
}

package dev.keel.raft.fuzz;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What many trials have found and reached. */
final class Summary {
  private static final int SEEDS_SHOWN = 8;

  private final Map<RareCase, Integer> reached = new EnumMap<>(RareCase.class);
  private final Map<String, List<Long>> breaches = new TreeMap<>();
  private long trials;

  synchronized void add(Trial.Outcome outcome) {
    trials++;
    outcome.reached().forEach(rare -> reached.merge(rare, 1, Integer::sum));
    if (outcome.breach() != null) {
      breaches.computeIfAbsent(outcome.breach(), unused -> new ArrayList<>()).add(outcome.seed());
    }
  }

  /** The seeds of each. */
  synchronized Map<String, List<Long>> breaches() {
    return Map.copyOf(breaches);
  }

  synchronized Set<RareCase> reached() {
    return Set.copyOf(reached.keySet());
  }

  @Override
  public synchronized String toString() {
    StringBuilder text = new StringBuilder("%,9d seeds, which reached:%n".formatted(trials));
    for (RareCase rare : RareCase.values()) {
      text.append("%,9d %s%n".formatted(reached.getOrDefault(rare, 0), rare));
    }
    breaches.forEach(
        (breach, seeds) ->
            text.append(
                "%,9d FAILED, such as %s: %s%n"
                    .formatted(seeds.size(), seeds.stream().limit(SEEDS_SHOWN).toList(), breach)));
    return text.toString();
  }
}

package dev.keel.lab.cluster.chaos;

import dev.keel.lab.checker.CoverageCase;
import dev.keel.lab.fault.FaultKind;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a run found.
 *
 * @param violations a line for each, of the round that ended the run
 * @param reread how many records of earlier rounds were read again, and found as they had been
 * @param evidence where the history, the logs and the disks are kept, after a breach
 */
public record ChaosReport(
    long seed,
    int brokers,
    int rounds,
    List<String> violations,
    Map<FaultKind, Integer> faults,
    OptionalLong startsWithoutProof,
    Map<CoverageCase, Long> reached,
    long reread,
    @Nullable Path evidence) {
  /** The fields as scripts know them. Every hard case is named, even one that was not reached. */
  public Map<String, Object> fields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("seed", seed);
    fields.put("brokers", brokers);
    fields.put("rounds", rounds);
    fields.put("violations", violations.size());
    fields.put("faults", faults.values().stream().mapToInt(count -> count).sum());
    fields.put("faults_by_kind", byName(ChaosFaults.KINDS, kind -> faults.getOrDefault(kind, 0)));
    fields.put(
        "reached", byName(List.of(CoverageCase.values()), kind -> reached.getOrDefault(kind, 0L)));
    startsWithoutProof.ifPresent(starts -> fields.put("starts_without_proof", starts));
    fields.put("old_records_reread", reread);
    if (evidence != null) {
      fields.put("breaches", violations);
      fields.put("evidence", evidence.toString());
    }
    return fields;
  }

  private static <E extends Enum<E>> Map<String, Number> byName(
      List<E> kinds, Function<E, Number> count) {
    Map<String, Number> counts = new LinkedHashMap<>();
    for (E kind : kinds) {
      counts.put(kind.name().toLowerCase(Locale.ROOT), count.apply(kind));
    }
    return counts;
  }
}

package dev.keel.lab.chaos;

import dev.keel.lab.history.HardCase;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a run found.
 *
 * @param violations a line for each, of the round that ended the run
 * @param reread how many records of earlier rounds were read again, and found as they had been
 * @param evidence where the history, the logs and the disks are kept, after a breach
 */
public record Report(
    long seed,
    int brokers,
    int rounds,
    List<String> violations,
    Map<Mishap, Integer> faults,
    Map<HardCase, Long> reached,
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
    faults.forEach((mishap, count) -> fields.put("faults_" + word(mishap), count));
    for (HardCase hardCase : HardCase.values()) {
      fields.put(word(hardCase), reached.getOrDefault(hardCase, 0L));
    }
    fields.put("old_records_reread", reread);
    if (evidence != null) {
      fields.put("breaches", violations);
      fields.put("evidence", evidence.toString());
    }
    return fields;
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}

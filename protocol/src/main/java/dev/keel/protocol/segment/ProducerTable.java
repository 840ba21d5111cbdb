package dev.keel.protocol.segment;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.Steps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The number of each producer's last stored record, by key. A segment inherits it from those that
 * it follows, so a record that is sent again after a roll, split or merge is still stored only
 * once.
 */
public record ProducerTable(Map<ProducerId, ProducerTable.Entry> entries) {
  public static final ProducerTable EMPTY = new ProducerTable(Map.of());

  /** How long a silent producer is remembered at least: far longer than any library retries. */
  public static final Duration MEMORY = Duration.ofDays(1);

  /** The most producers that a range remembers, so that the table fits in one message. */
  public static final int MAX_PRODUCERS = 50_000;

  /** Likewise for all their entries' steps: a merge leaves a step for each range that it joined. */
  private static final int MAX_STEPS = 250_000;

  /** The most that one segment adds to a silence, so that no jump of a clock wipes the table. */
  private static final Duration MOST_A_SEGMENT = Duration.ofHours(1);

  /** {@code silentMillis} is how long the range has taken records with none from this producer. */
  public record Entry(Steps lastSequence, long silentMillis) {
    Entry plus(Entry other) {
      return new Entry(
          lastSequence.max(other.lastSequence), Math.min(silentMillis, other.silentMillis));
    }
  }

  /**
   * The table after a segment of {@code keys}, which by its writer's clock took so long to fill.
   */
  public ProducerTable after(KeyRange keys, Tally tally, long tookMillis) {
    long passed = Math.clamp(tookMillis, 0, MOST_A_SEGMENT.toMillis());
    Map<ProducerId, Entry> next = new LinkedHashMap<>();
    entries.forEach(
        (producer, entry) ->
            next.put(producer, new Entry(entry.lastSequence(), entry.silentMillis() + passed)));
    tally
        .lastSequences()
        .forEach(
            (producer, last) ->
                next.merge(producer, new Entry(Steps.over(keys, last), 0), Entry::plus));
    return new ProducerTable(next);
  }

  public Steps lastSequenceOf(ProducerId producer) {
    Entry entry = entries.get(producer);
    return entry == null ? Steps.NONE : entry.lastSequence();
  }

  public ProducerTable plus(ProducerTable other) {
    Map<ProducerId, Entry> both = new LinkedHashMap<>(entries);
    other.entries.forEach((producer, entry) -> both.merge(producer, entry, Entry::plus));
    return new ProducerTable(both);
  }

  /** The part that a range of {@code keys} needs. */
  public ProducerTable inheritedBy(KeyRange keys) {
    KeySet mine = KeySet.of(keys);
    List<Map.Entry<ProducerId, Entry>> latestFirst = new ArrayList<>(entries.entrySet());
    latestFirst.sort(Comparator.comparingLong(row -> row.getValue().silentMillis()));
    Map<ProducerId, Entry> kept = new LinkedHashMap<>();
    int steps = 0;
    for (var row : latestFirst) {
      Entry entry =
          new Entry(mine.select(row.getValue().lastSequence()), row.getValue().silentMillis());
      boolean recent = entry.silentMillis() <= MEMORY.toMillis();
      if (recent
          && !entry.lastSequence().isEmpty()
          && kept.size() < MAX_PRODUCERS
          && steps < MAX_STEPS) {
        kept.put(row.getKey(), entry);
        steps += entry.lastSequence().size();
      }
    }
    return kept.isEmpty() ? EMPTY : new ProducerTable(kept);
  }
}

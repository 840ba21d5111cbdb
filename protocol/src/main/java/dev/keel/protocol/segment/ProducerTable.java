package dev.keel.protocol.segment;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The state behind idempotent produce: each producer's last stored sequence number, by key. A
 * segment inherits it from those that it follows, so a record that is sent again after a roll,
 * split or merge is still stored only once.
 *
 * <p>The table must fit in one message. An anonymous producer knows when it is resending, so it may
 * be forgotten early and told so. A named one may be a successor that does not know, so it is kept
 * for the whole of {@link #EXPIRATION}, and new names are refused while the table is full.
 *
 * @param forgottenThrough the number of the latest segment with a record of a forgotten producer
 * @param asOfMillis the time of the last seal. It may fall, so that one clock far ahead does not
 *     stop the counting of idle time for good
 */
public record ProducerTable(
    Map<ProducerId, ProducerTable.Entry> entries, long forgottenThrough, long asOfMillis) {
  public static final ProducerTable EMPTY = new ProducerTable(Map.of(), 0, 0);

  /** How long an idle producer is remembered: far longer than any library retries. */
  public static final Duration EXPIRATION = Duration.ofDays(1);

  /**
   * The most that one segment adds to a producer's idle time, so that no jump of a clock wipes the
   * table.
   */
  public static final Duration MAX_AGING_PER_SEGMENT = Duration.ofHours(1);

  /** How many anonymous producers a range remembers, and how many names it takes. */
  public static final int MAX_PRODUCERS = 50_000;

  /** Likewise for all their entries' steps: a merge leaves a step for each range that it joined. */
  private static final int MAX_STEPS = 150_000;

  /** {@code segment} is the number of the latest that has a record of this producer. */
  public record Entry(StepFunction lastSequence, long segment, long idleMillis) {
    Entry plus(Entry other) {
      return new Entry(
          lastSequence.max(other.lastSequence),
          Math.max(segment, other.segment),
          Math.min(idleMillis, other.idleMillis));
    }
  }

  /** The table after a segment of {@code keys}, which was sealed at {@code nowMillis}. */
  public ProducerTable after(
      SegmentId segment, KeyRange keys, CopySummary summary, long nowMillis) {
    long passed = Math.clamp(nowMillis - asOfMillis, 0, MAX_AGING_PER_SEGMENT.toMillis());
    Map<ProducerId, Entry> next = new LinkedHashMap<>();
    entries.forEach(
        (producer, entry) ->
            next.put(
                producer,
                new Entry(entry.lastSequence(), entry.segment(), entry.idleMillis() + passed)));
    summary
        .lastSequences()
        .forEach(
            (producer, last) ->
                next.merge(
                    producer,
                    new Entry(StepFunction.over(keys, last), segment.number(), 0),
                    Entry::plus));
    return new ProducerTable(next, forgottenThrough, nowMillis);
  }

  public StepFunction lastSequenceOf(ProducerId producer) {
    Entry entry = entries.get(producer);
    return entry == null ? StepFunction.NONE : entry.lastSequence();
  }

  /** Whether it can tell which of a producer's records were stored in that segment or later. */
  public boolean remembersSince(long segment, ProducerId producer, KeyRange keys) {
    return segment > forgottenThrough
        || new KeySet(lastSequenceOf(producer)).containsAll(KeySet.of(keys));
  }

  public int namedProducers() {
    return (int) entries.keySet().stream().filter(ProducerId::isNamed).count();
  }

  /** Whether ranges with these tables may be merged, given that no name can be dropped. */
  public static boolean fitInOne(List<ProducerTable> tables) {
    ProducerTable merged = tables.stream().reduce(EMPTY, ProducerTable::plus);
    int steps =
        merged.entries.entrySet().stream()
            .filter(row -> row.getKey().isNamed())
            .mapToInt(row -> row.getValue().lastSequence().size())
            .sum();
    return merged.namedProducers() <= MAX_PRODUCERS && steps <= MAX_STEPS;
  }

  public ProducerTable plus(ProducerTable other) {
    Map<ProducerId, Entry> both = new LinkedHashMap<>(entries);
    other.entries.forEach((producer, entry) -> both.merge(producer, entry, Entry::plus));
    return new ProducerTable(
        both,
        Math.max(forgottenThrough, other.forgottenThrough),
        Math.max(asOfMillis, other.asOfMillis));
  }

  /** The part that a range of {@code keys} needs. */
  public ProducerTable inheritedBy(KeyRange keys) {
    KeySet mine = KeySet.of(keys);
    List<Map.Entry<ProducerId, Entry>> latestFirst = new ArrayList<>(entries.entrySet());
    latestFirst.sort(Comparator.comparingLong(row -> -row.getValue().segment()));
    Map<ProducerId, Entry> kept = new LinkedHashMap<>();
    long forgotten = forgottenThrough;
    int anonymous = 0;
    int steps = 0;
    for (var row : latestFirst) {
      Entry whole = row.getValue();
      StepFunction part = mine.select(whole.lastSequence());
      if (part.isEmpty()) {
        continue;
      }
      boolean fits =
          row.getKey().isNamed()
              || (++anonymous <= MAX_PRODUCERS && (steps += part.size()) <= MAX_STEPS);
      if (fits && whole.idleMillis() <= EXPIRATION.toMillis()) {
        kept.put(row.getKey(), new Entry(part, whole.segment(), whole.idleMillis()));
      } else {
        forgotten = Math.max(forgotten, whole.segment());
      }
    }
    return new ProducerTable(kept.isEmpty() ? Map.of() : kept, forgotten, asOfMillis);
  }
}

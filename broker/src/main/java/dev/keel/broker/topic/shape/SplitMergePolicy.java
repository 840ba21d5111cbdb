package dev.keel.broker.topic.shape;

import dev.keel.broker.topic.state.SealPlan;
import dev.keel.common.TopicSettings;
import dev.keel.protocol.keys.KeyRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides which ranges to split and merge. It is a pure function of what has been observed.
 *
 * <p>It cannot flap. A range splits after seconds at its full load, and buddies merge only after
 * most of a minute below a tenth of it, so a fresh half is far from merging and a merged range far
 * from splitting.
 */
public final class SplitMergePolicy {
  static final int HOT_SECONDS = 3;
  static final int QUIET_SECONDS = 45;

  /** Time for a merged range's own load to be reported, before it is merged again. */
  static final int MIN_AGE_TO_MERGE_SECONDS = 4;

  /** Beyond this, splitting for load spreads nothing further and only makes batches smaller. */
  static final int MAX_RANGES_PER_BROKER = 4;

  /**
   * What is known of one range.
   *
   * @param hotSeconds for how long it has had a full load, not counting a single hot key
   * @param oneKey whether most of its load is a single key, which no split can share out
   */
  public record RangeStats(
      KeyRange keys,
      long ageSeconds,
      long hotSeconds,
      long quietSeconds,
      long recordsPerSecond,
      boolean oneKey) {}

  /**
   * What is asked of the topic.
   *
   * @param members how many members its largest group has
   * @param laggingMembers the same for the largest group that has been lagging, or 0
   */
  public record Demand(int minRanges, int members, int laggingMembers, int brokers) {}

  private SplitMergePolicy() {}

  public static List<SealPlan> decide(
      List<RangeStats> ranges, Demand demand, Predicate<KeyRange> canSplit) {
    List<SealPlan> splits = splits(ranges, demand, canSplit);
    return splits.isEmpty() ? merges(ranges, demand) : splits;
  }

  private static List<SealPlan> splits(
      List<RangeStats> ranges, Demand demand, Predicate<KeyRange> canSplit) {
    List<RangeStats> divisible =
        ranges.stream().filter(range -> canSplit.test(range.keys())).toList();
    Comparator<RangeStats> widest = Comparator.comparingLong(range -> -range.keys().width());
    Comparator<RangeStats> busiest =
        Comparator.<RangeStats>comparingLong(range -> -range.recordsPerSecond())
            .thenComparing(widest);
    Stream<RangeStats> chosen;
    int wanted;
    if (ranges.size() < demand.minRanges()) {
      chosen = divisible.stream().sorted(widest);
      wanted = demand.minRanges();
    } else if (ranges.size() < demand.laggingMembers()) {
      chosen = divisible.stream().filter(range -> !range.oneKey()).sorted(busiest);
      wanted = demand.laggingMembers();
    } else {
      chosen =
          divisible.stream().filter(range -> range.hotSeconds() >= HOT_SECONDS).sorted(busiest);
      wanted = MAX_RANGES_PER_BROKER * demand.brokers();
    }
    int allowed = Math.min(wanted, TopicSettings.MAX_RANGES) - ranges.size();
    return chosen.limit(Math.max(0, allowed)).map(range -> SealPlan.split(range.keys())).toList();
  }

  private static List<SealPlan> merges(List<RangeStats> ranges, Demand demand) {
    int spare = ranges.size() - Math.max(demand.minRanges(), demand.members());
    List<SealPlan> merges = new ArrayList<>();
    for (int i = 1; i < ranges.size() && merges.size() < spare; i++) {
      RangeStats left = ranges.get(i - 1);
      RangeStats right = ranges.get(i);
      if (left.keys().parent().equals(right.keys().parent()) && isQuiet(left) && isQuiet(right)) {
        merges.add(SealPlan.merge(left.keys().parent()));
      }
    }
    return merges;
  }

  private static boolean isQuiet(RangeStats range) {
    return range.quietSeconds() >= QUIET_SECONDS && range.ageSeconds() >= MIN_AGE_TO_MERGE_SECONDS;
  }
}

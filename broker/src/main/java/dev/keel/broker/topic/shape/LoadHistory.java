package dev.keel.broker.topic.shape;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.limits.LoadReportTimings;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.topic.SegmentLoad;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One topic's recent load and group sizes, as reported to this leader. It is not replicated: a new
 * leader assumes that every range has just been busy, and so merely waits longer to merge.
 */
public final class LoadHistory {

  private static final int LAG_TTL_SECONDS = 10;
  private static final int SUSTAINED_LAG_SECONDS = 3;

  /** One range's recent load. Times are in the leader's rounds, of a second each. */
  private static final class RangeLoad {
    final long created;
    long lastBusy;
    long hotSince;
    long lastReport;
    @Nullable SegmentLoad load;

    RangeLoad(long created, long lastBusy) {
      this.created = created;
      this.lastBusy = lastBusy;
    }

    @Nullable SegmentLoad loadAt(long now) {
      return now - lastReport <= LoadReportTimings.LOAD_TTL_SECONDS ? load : null;
    }
  }

  private Map<KeyRange, RangeLoad> ranges = new LinkedHashMap<>();
  private int members;
  private long membersReported;
  private int laggingMembers;
  private long laggingSince;
  private long lagReported;
  private long lastUpdate;

  public LoadHistory(long now) {
    this.lastUpdate = now;
  }

  public void noteLoad(KeyRange keys, SegmentLoad load, long now) {
    RangeLoad rangeLoad = ranges.computeIfAbsent(keys, unused -> new RangeLoad(now, now));
    SegmentLoad before = rangeLoad.loadAt(now);
    if (before == null || !before.wantsSplit()) {
      rangeLoad.hotSince = now - 1; // A report covers the second before it.
    }
    rangeLoad.load = load;
    rangeLoad.lastReport = now;
    rangeLoad.lastBusy = now;
    lastUpdate = now;
  }

  public void noteGroup(int size, boolean lagging, long now) {
    if (size >= members || now - membersReported > LoadReportTimings.GROUP_SIZE_TTL_SECONDS / 2) {
      members = size;
      membersReported = now;
    }
    if (lagging) {
      boolean continues = laggingMembers > 0 && now - lagReported <= LAG_TTL_SECONDS;
      laggingSince = continues ? laggingSince : now;
      laggingMembers = continues ? Math.max(laggingMembers, size) : size;
      lagReported = now;
    }
    lastUpdate = now;
  }

  /** The reported rate of these ranges together. */
  public long recordsPerSecond(Stream<KeyRange> current, long now) {
    return current
        .map(ranges::get)
        .map(range -> range == null ? null : range.loadAt(now))
        .mapToLong(load -> load == null ? 0 : load.recordsPerSecond())
        .sum();
  }

  /** Whether every report has expired. */
  public boolean isStale(long now) {
    return now - lastUpdate > LoadReportTimings.GROUP_SIZE_TTL_SECONDS;
  }

  public List<SplitMergePolicy.RangeStats> observe(List<KeyRange> current, long now) {
    Map<KeyRange, RangeLoad> kept = new LinkedHashMap<>();
    List<SplitMergePolicy.RangeStats> rangeStats = new ArrayList<>();
    for (KeyRange keys : current) {
      RangeLoad rangeLoad =
          ranges.containsKey(keys) ? requireNonNull(ranges.get(keys)) : initialLoadOf(keys, now);
      kept.put(keys, rangeLoad);
      SegmentLoad load = rangeLoad.loadAt(now);
      long hotSeconds =
          load != null && load.wantsSplit() ? rangeLoad.lastReport - rangeLoad.hotSince : 0;
      rangeStats.add(
          new SplitMergePolicy.RangeStats(
              keys,
              now - rangeLoad.created,
              hotSeconds,
              now - rangeLoad.lastBusy,
              load == null ? 0 : load.recordsPerSecond(),
              load != null && load.isOneKey()));
    }
    ranges = kept;
    return rangeStats;
  }

  public SplitMergePolicy.Demand demand(int minRanges, int brokers, long now) {
    boolean sustained =
        lagReported - laggingSince >= SUSTAINED_LAG_SECONDS && now - lagReported <= 1;
    return new SplitMergePolicy.Demand(
        minRanges,
        now - membersReported <= LoadReportTimings.GROUP_SIZE_TTL_SECONDS ? members : 0,
        sustained ? laggingMembers : 0,
        brokers);
  }

  /** A merged range has been quiet for as long as both its halves. Any other starts out as busy. */
  private RangeLoad initialLoadOf(KeyRange keys, long now) {
    long lastBusy =
        ranges.entrySet().stream()
            .filter(old -> keys.contains(old.getKey()))
            .mapToLong(old -> old.getValue().lastBusy)
            .max()
            .orElse(now);
    return new RangeLoad(now, lastBusy);
  }
}

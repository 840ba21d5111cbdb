package dev.keel.broker.topic.shape;

import static java.util.Objects.requireNonNull;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.topic.SegmentLoad;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a leader has lately heard of one topic's load and groups. It is not replicated: a new leader
 * takes every range to have just been busy, and so merely waits a while longer to merge.
 */
public final class LoadHistory {
  /** A load that has not been reported again by then is over. */
  private static final int LOAD_LASTS_SECONDS = 2;

  /** Coordinators report use every ten seconds. */
  private static final int USE_LASTS_SECONDS = 30;

  private static final int LAG_LASTS_SECONDS = 10;
  private static final int SUSTAINED_LAG_SECONDS = 3;

  /** One range's recent past. Times are the leader's rounds, of a second each. */
  private static final class Past {
    final long born;
    long lastBusy;
    long hotSince;
    long lastReport;
    @Nullable SegmentLoad load;

    Past(long born, long lastBusy) {
      this.born = born;
      this.lastBusy = lastBusy;
    }

    @Nullable SegmentLoad loadAt(long now) {
      return now - lastReport <= LOAD_LASTS_SECONDS ? load : null;
    }
  }

  private Map<KeyRange, Past> ranges = new LinkedHashMap<>();
  private int members;
  private long membersReported;
  private int laggingMembers;
  private long laggingSince;
  private long lagReported;
  private long lastNews;

  public LoadHistory(long now) {
    this.lastNews = now;
  }

  public void noteLoad(KeyRange keys, SegmentLoad load, long now) {
    Past past = ranges.computeIfAbsent(keys, unused -> new Past(now, now));
    SegmentLoad before = past.loadAt(now);
    if (before == null || !before.wantsSplit()) {
      past.hotSince = now - 1; // A report covers the second before it.
    }
    past.load = load;
    past.lastReport = now;
    past.lastBusy = now;
    lastNews = now;
  }

  public void noteGroup(int size, boolean lagging, long now) {
    if (size >= members || now - membersReported > USE_LASTS_SECONDS / 2) {
      members = size;
      membersReported = now;
    }
    if (lagging) {
      boolean continues = laggingMembers > 0 && now - lagReported <= LAG_LASTS_SECONDS;
      laggingSince = continues ? laggingSince : now;
      laggingMembers = continues ? Math.max(laggingMembers, size) : size;
      lagReported = now;
    }
    lastNews = now;
  }

  /** Whether there is nothing left to remember. */
  public boolean isStale(long now) {
    return now - lastNews > USE_LASTS_SECONDS;
  }

  public List<SplitMergePolicy.Observed> observe(List<KeyRange> current, long now) {
    Map<KeyRange, Past> kept = new LinkedHashMap<>();
    List<SplitMergePolicy.Observed> observed = new ArrayList<>();
    for (KeyRange keys : current) {
      Past past = ranges.containsKey(keys) ? requireNonNull(ranges.get(keys)) : newborn(keys, now);
      kept.put(keys, past);
      SegmentLoad load = past.loadAt(now);
      long hotSeconds = load != null && load.wantsSplit() ? past.lastReport - past.hotSince : 0;
      observed.add(
          new SplitMergePolicy.Observed(
              keys,
              now - past.born,
              hotSeconds,
              now - past.lastBusy,
              load == null ? 0 : load.recordsPerSecond(),
              load != null && load.isOneKey()));
    }
    ranges = kept;
    return observed;
  }

  public SplitMergePolicy.Demand demand(int minRanges, int brokers, long now) {
    boolean sustained =
        lagReported - laggingSince >= SUSTAINED_LAG_SECONDS && now - lagReported <= 1;
    return new SplitMergePolicy.Demand(
        minRanges,
        now - membersReported <= USE_LASTS_SECONDS ? members : 0,
        sustained ? laggingMembers : 0,
        brokers);
  }

  /** A merged range has been quiet for as long as both its halves. Any other starts out as busy. */
  private Past newborn(KeyRange keys, long now) {
    long lastBusy =
        ranges.entrySet().stream()
            .filter(old -> keys.contains(old.getKey()))
            .mapToLong(old -> old.getValue().lastBusy)
            .max()
            .orElse(now);
    return new Past(now, lastBusy);
  }
}

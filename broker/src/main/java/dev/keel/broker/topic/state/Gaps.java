package dev.keel.broker.topic.state;

import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.SegmentId;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A topic's gaps. No reader passes one unless it asks to skip what is missing. */
public final class Gaps {
  /** By segment number. A key's segments are numbered in the order of its positions. */
  private final NavigableMap<Long, Gap> gaps = new TreeMap<>();

  public @Nullable Gap of(SegmentId segment) {
    return gaps.get(segment.number());
  }

  Collection<Gap> all() {
    return gaps.values();
  }

  /** A segment that is cut again has one gap, from its new end. */
  void add(Gap gap) {
    gaps.merge(
        gap.segment().number(),
        gap,
        (old, added) ->
            new Gap(old.segment(), old.keys(), added.from(), old.to(), old.lastTimestampMillis()));
  }

  /** The ends of the gaps that lie between a cursor's keys and their next sealed segments. */
  StepFunction endsReachedBy(StepFunction cursor, List<NextSegmentSearch.Found> next) {
    StepFunction ends = StepFunction.NONE;
    if (gaps.isEmpty()) {
      return ends;
    }
    StepFunction.Builder nextStarts = new StepFunction.Builder();
    for (NextSegmentSearch.Found found : next) {
      SealedSegment sealed = found.next();
      nextStarts.add(
          found.from(), found.to(), sealed == null ? Long.MAX_VALUE : sealed.segment().start());
    }
    StepFunction starts = nextStarts.build();
    long lowest = cursor.lowest();
    long highest = starts.highest();
    for (Gap gap : gaps.values()) {
      if (lowest < gap.to() && gap.to() <= highest) {
        StepFunction before = KeySet.where(cursor, at -> at < gap.to()).select(starts);
        KeySet reached =
            KeySet.where(KeySet.of(gap.keys()).select(before), start -> start >= gap.to());
        ends = ends.max(reached.at(gap.to()));
      }
    }
    return ends;
  }

  /** Moves a start from a time back to any gap that it has passed, and that had later records. */
  public StepFunction keepAhead(StepFunction start, long timestampMillis) {
    StepFunction kept = start;
    for (Gap gap : gaps.values()) {
      if (gap.lastTimestampMillis() >= timestampMillis) {
        kept =
            kept.combine(
                StepFunction.over(gap.keys(), gap.from()),
                (at, from) -> from == StepFunction.ABSENT ? at : Math.min(at, from));
      }
    }
    return kept;
  }

  /**
   * Raises a floor over the gaps that these segments end at or follow, and drops those below it.
   */
  StepFunction expireWith(List<SealedSegment> expired, StepFunction floor) {
    if (gaps.isEmpty()) {
      return floor;
    }
    StepFunction ends =
        expired.stream()
            .map(gone -> StepFunction.over(gone.segment().keys(), gone.end()))
            .reduce(StepFunction.NONE, StepFunction::max);
    StepFunction raised = floor;
    for (Iterator<Gap> each = gaps.values().iterator(); each.hasNext(); ) {
      Gap gap = each.next();
      KeySet keys = KeySet.of(gap.keys());
      raised = raised.max(KeySet.where(keys.select(ends), end -> end >= gap.from()).at(gap.to()));
      if (keys.select(raised).lowest() >= gap.to()) {
        each.remove();
      }
    }
    return raised;
  }
}

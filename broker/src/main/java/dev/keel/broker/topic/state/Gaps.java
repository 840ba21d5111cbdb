package dev.keel.broker.topic.state;

import static java.util.Objects.requireNonNullElse;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.Mark;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.Predecessor;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.PossibleGap;
import dev.keel.protocol.topic.SharedFloor;
import dev.keel.protocol.topic.TopicName;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A topic's gaps, and the places where it may have one. No reader passes either unless it asks to
 * skip what is missing.
 */
public final class Gaps {
  /** By segment number. A key's segments are numbered in the order of its positions. */
  private final NavigableMap<Long, Gap> gaps = new TreeMap<>();

  private final Set<PossibleGap> possible = new LinkedHashSet<>();

  /** A new gap ends them all: they were given for what was missing then. */
  private final GroupSkips skips = new GroupSkips();

  /** Gives the start of the next segment of each of a cursor's keys. */
  private final UnaryOperator<StepFunction> nextStarts;

  Gaps(UnaryOperator<StepFunction> nextStarts) {
    this.nextStarts = nextStarts;
  }

  public @Nullable Gap of(SegmentId segment) {
    return gaps.get(segment.number());
  }

  GroupSkips skips() {
    return skips;
  }

  Collection<Gap> all() {
    return gaps.values();
  }

  /** A group keeps these keys with one member, who can then be told that the loss is certain. */
  List<SharedFloor> lastOfEachRange() {
    Map<KeyRange, SharedFloor> last = new LinkedHashMap<>();
    gaps.values().forEach(gap -> last.put(gap.keys(), new SharedFloor(gap.keys(), gap.to())));
    return List.copyOf(last.values());
  }

  Collection<PossibleGap> possible() {
    return possible;
  }

  /** Those before an active segment that no earlier segment with records has in its descriptor. */
  List<PossibleGap> possibleBefore(ActiveRange range) {
    return possible.stream()
        .filter(gap -> gap.keys().overlaps(range.keys()))
        .filter(gap -> range.predecessors().stream().noneMatch(each -> follows(each, gap)))
        .toList();
  }

  /** A segment that is cut again has one gap, from its new end. */
  void add(Gap gap) {
    skips.clear();
    gaps.merge(
        gap.segment().number(),
        gap,
        (old, added) ->
            new Gap(old.segment(), old.keys(), added.from(), old.to(), old.lastTimestampMillis()));
  }

  void add(PossibleGap gap) {
    skips.clear();
    possible.add(gap);
  }

  /** The ends of the gaps of both kinds that lie between a cursor's keys and their next records. */
  StepFunction endsReachedBy(StepFunction cursor) {
    long lowest = cursor.lowest();
    if (gaps.values().stream().allMatch(gap -> gap.to() <= lowest)
        && possible.stream().allMatch(gap -> gap.to() <= lowest)) {
      return StepFunction.NONE;
    }
    StepFunction starts = nextStarts.apply(cursor);
    long highest = starts.highest();
    StepFunction ends = StepFunction.NONE;
    for (Gap gap : gaps.values()) {
      if (lowest < gap.to() && gap.to() <= highest) {
        ends = ends.max(reaching(gap.keys(), gap.to(), cursor, starts).at(gap.to()));
      }
    }
    for (PossibleGap gap : possible) {
      if (lowest < gap.to() && gap.to() <= highest) {
        StepFunction concerned = KeySet.where(cursor, at -> at >= gap.from()).select(cursor);
        ends = ends.max(reaching(gap.keys(), gap.to(), concerned, starts).at(gap.to()));
      }
    }
    return ends;
  }

  /**
   * Why a reader, or a member of this group, may not go on; or null if nothing is missing ahead.
   */
  @Nullable Failure refusalOf(
      TopicName name, Floor topicFloor, StepFunction from, @Nullable GroupName group) {
    StepFunction skippedFloor = skips.floorOf(group);
    Floor floor =
        skippedFloor == null ? topicFloor : requireNonNullElse(skips.withoutGaps(), topicFloor);
    StepFunction cursor = skippedFloor == null ? from : from.raisedTo(skippedFloor);
    String hint = group == null ? "" : " An operator does that with `keel group skip`.";
    if (floor.hasOvertaken(cursor)) {
      return Failure.refused(
          ErrorCode.CURSOR_EXPIRED,
          "Retention has deleted records of '"
              + name
              + "' that the cursor had not reached: skip what has expired to carry on from the oldest."
              + hint);
    }
    StepFunction gapEnds = skippedFloor == null ? endsReachedBy(cursor) : StepFunction.NONE;
    if (haveLostRecordBetween(cursor, gapEnds)) {
      Mark.READER_MEETS_LOST_RECORDS.reach();
      return Failure.refused(
          ErrorCode.CURSOR_EXPIRED,
          "The next records of '"
              + name
              + "' were lost with their brokers, and an operator has given them up: skip what has expired to carry on after them."
              + hint);
    }
    if (floor.isAbove(cursor) || !gapEnds.isEmpty()) {
      Mark.READER_MEETS_A_POSSIBLE_GAP.reach();
      return Failure.refused(
          ErrorCode.POSSIBLE_GAP,
          "The cursor may have missed records of '"
              + name
              + "', which only brokers that were lost could tell: skip what has expired to carry on."
              + hint);
    }
    return null;
  }

  /**
   * Whether a lost record certainly lies between a cursor and these ends. Nobody knows the lost
   * records' keys, so only a cursor with all of a gap's keys has certainly missed one.
   */
  private boolean haveLostRecordBetween(StepFunction cursor, StepFunction ends) {
    return gaps.values().stream()
        .anyMatch(
            gap ->
                KeySet.of(gap.keys()).select(ends).highest() >= gap.to()
                    && new SharedFloor(gap.keys(), gap.to()).isAboveAllOf(cursor));
  }

  /**
   * Moves a start from a time back to any gap that it has passed, and that may have had later
   * records.
   */
  public StepFunction keepAhead(StepFunction start, long timestampMillis) {
    StepFunction kept = start;
    for (Gap gap : gaps.values()) {
      if (gap.lastTimestampMillis() >= timestampMillis) {
        kept = kept.loweredTo(StepFunction.over(gap.keys(), gap.from()));
      }
    }
    for (PossibleGap gap : possible) {
      if (gap.stopsEveryReader() && gap.givenUpMillis() >= timestampMillis) {
        // That time is by one clock. A record after the gap that is too early overrules it.
        StepFunction next = nextStarts.apply(StepFunction.over(gap.keys(), gap.to()));
        KeySet beforeAll = new KeySet(next).minus(new KeySet(start.above(next)));
        kept = kept.loweredTo(beforeAll.at(gap.to() - 1));
      }
    }
    return kept;
  }

  /**
   * Raises a floor over the gaps that these segments end at or follow, and over the possible ones
   * that they follow. It drops those below it.
   */
  Floor expireWith(List<SealedSegment> expired, Floor floor) {
    if (gaps.isEmpty() && possible.isEmpty()) {
      return floor;
    }
    StepFunction ends =
        expired.stream()
            .map(gone -> StepFunction.over(gone.segment().keys(), gone.end()))
            .reduce(StepFunction.NONE, StepFunction::max);
    Floor raised = floor;
    for (Iterator<Gap> each = gaps.values().iterator(); each.hasNext(); ) {
      Gap gap = each.next();
      KeySet passed = KeySet.where(KeySet.of(gap.keys()).select(ends), end -> end >= gap.from());
      raised = raised.max(Floor.atMost(passed.at(gap.to())));
      var lost = new SharedFloor(gap.keys(), gap.to());
      if (lost.isPassedBy(raised.positions())) {
        raised = raised.max(Floor.over(lost));
        each.remove();
      }
    }
    for (Iterator<PossibleGap> each = possible.iterator(); each.hasNext(); ) {
      PossibleGap gap = each.next();
      KeySet keys = KeySet.of(gap.keys());
      if (gap.stopsEveryReader()) {
        KeySet passed = KeySet.where(keys.select(ends), end -> end > gap.to());
        raised = raised.max(Floor.atMost(passed.at(gap.to())));
      }
      if (keys.select(raised.positions()).lowest() >= gap.to()) {
        each.remove();
      }
    }
    return raised;
  }

  private static KeySet reaching(KeyRange keys, long to, StepFunction cursor, StepFunction starts) {
    KeySet before = KeySet.where(KeySet.of(keys).select(cursor), at -> at < to);
    return KeySet.where(before.select(starts), start -> start >= to);
  }

  private static boolean follows(Predecessor segment, PossibleGap gap) {
    return segment.keys().overlaps(gap.keys()) && segment.start() >= gap.to();
  }
}

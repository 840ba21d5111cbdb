package dev.keel.broker.topic.state;

import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for each key of a cursor, the first sealed segment that ends beyond the key's position. A
 * key's positions rise for life, so the segments that cover it are sealed in the order of their
 * ends, and no record of which range came from which is needed.
 */
final class NextSegmentSearch {
  /** An interval of keys and its next sealed segment, or null if the active segment comes next. */
  record Found(long from, long to, @Nullable SealedSegment next) {}

  /** The cursor's steps that have no segment yet, by their first key. */
  private final NavigableMap<Long, StepFunction.Step> remaining = new TreeMap<>();

  private final List<Found> found = new ArrayList<>();

  NextSegmentSearch(StepFunction cursor) {
    cursor.present().forEach(step -> remaining.put(step.from(), step));
  }

  /** Whether these segments include the next one of any key. */
  boolean needs(SegmentSummary summary) {
    if (remaining.isEmpty()) {
      return false;
    }
    for (StepFunction.Step end : summary.ends().present()) {
      if (!stepsBefore(end.from(), end.to(), end.value()).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Segments must be offered in the order of their sealing. */
  void offer(SealedSegment sealed) {
    KeyRange keys = sealed.segment().keys();
    for (StepFunction.Step step : stepsBefore(keys.from(), keys.to(), sealed.end())) {
      long from = Math.max(step.from(), keys.from());
      long to = Math.min(step.to(), keys.to());
      found.add(new Found(from, to, sealed));
      remaining.remove(step.from());
      keep(step.from(), from, step.value());
      keep(to, step.to(), step.value());
    }
  }

  /** The keys whose next segment has been offered. Each later segment lies wholly ahead of them. */
  KeySet foundKeys() {
    StepFunction.Builder keys = new StepFunction.Builder();
    found.sort(Comparator.comparingLong(Found::from));
    found.forEach(interval -> keys.add(interval.from(), interval.to(), 0));
    return new KeySet(keys.build());
  }

  /** From left to right. */
  List<Found> results() {
    return Stream.concat(
            found.stream(),
            remaining.values().stream().map(step -> new Found(step.from(), step.to(), null)))
        .sorted(Comparator.comparingLong(Found::from))
        .toList();
  }

  private List<StepFunction.Step> stepsBefore(long from, long to, long position) {
    Long first = remaining.floorKey(from);
    List<StepFunction.Step> steps = new ArrayList<>();
    for (StepFunction.Step step : remaining.subMap(first == null ? from : first, to).values()) {
      if (step.to() > from && step.value() < position) {
        steps.add(step);
      }
    }
    return steps;
  }

  private void keep(long from, long to, long position) {
    if (from < to) {
      remaining.put(from, new StepFunction.Step(from, to, position));
    }
  }
}

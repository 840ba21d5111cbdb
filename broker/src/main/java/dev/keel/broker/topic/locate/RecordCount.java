package dev.keel.broker.topic.locate;

import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.wire.DataRequest.CountAhead;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Counts the records ahead of a cursor. Positions give the count, but for the stretches of segments
 * that the cursor has passed with only some keys. There the keys' share of the records is a first
 * guess, which is far out if one key is hot. So replicas scan those stretches: whole if they are
 * short, and otherwise at evenly spaced places.
 */
final class RecordCount {
  private static final int MAX_SCANS = 64;
  private static final int SCAN_BYTES = 16 << 10;
  private static final int MAX_SEGMENTS = 2_048;

  /** Batches are read whole, so a scan counts as one more for each time that it reads this much. */
  private static final int BYTES_PER_EXTRA_SCAN = 128 << 10;

  record Counted(long records, boolean estimated) {}

  interface Replicas {
    void ask(SegmentLocation location, CountAhead request, Callback<CountAhead.Counted> done);
  }

  /** The positions of a segment that lie between its keys' positions in the cursor. */
  private record Stretch(Segment segment, SegmentLocation location, long from, long to) {
    long length() {
      return to - from;
    }

    Stretch after(long records) {
      return new Stretch(segment, location, from + records, to);
    }
  }

  private final StepFunction cursor;
  private final Replicas replicas;

  /** The longest is last, and is scanned first. */
  private final List<Stretch> stretches = new ArrayList<>();

  private final double unvisitedRecords;
  private double visitedRecords;
  private double guess;
  private double correction;
  private boolean estimated;

  /** {@code tail} gives the acknowledged ends of the active segments. */
  RecordCount(Topic topic, StepFunction cursor, StepFunction tail, Replicas replicas) {
    this.cursor = cursor;
    this.replicas = replicas;
    guess = topic.sealedSegments().recordsAhead(cursor);
    unvisitedRecords =
        topic
            .sealedSegments()
            .visitUnevenlyRead(
                cursor,
                MAX_SEGMENTS,
                each -> visit(each.segment(), each.end(), each.end(), each.replicas()));
    estimated = unvisitedRecords > 0;
    for (ActiveRange range : topic.ranges()) {
      long end = tail.at(range.keys().from());
      guess += range.segment().recordsAhead(cursor, end);
      visit(range.segment(), end, SegmentLocation.OPEN, List.of(range.writer()));
    }
    stretches.sort(Comparator.comparingLong(Stretch::length));
  }

  void run(Consumer<Counted> done) {
    scan(MAX_SCANS, done);
  }

  private void visit(Segment segment, long end, long sealedEnd, List<DiskId> sources) {
    KeySet keys = KeySet.of(segment.keys());
    StepFunction own = keys.select(cursor);
    long from = Math.max(segment.start(), own.lowest());
    long to = Math.min(end, own.highest());
    visitedRecords += Math.max(0, end - segment.start());
    if (from < to) {
      stretches.add(
          new Stretch(segment, SegmentLocation.of(segment, sealedEnd, keys, sources), from, to));
    }
  }

  /** One scan at a time, so that a flood of measurements holds little memory. */
  private void scan(int scansLeft, Consumer<Counted> done) {
    if (stretches.isEmpty()) {
      done.accept(counted());
      return;
    }
    Stretch next = stretches.getLast();
    StepFunction own = next.location().keys().select(cursor);
    replicas.ask(
        next.location(),
        new CountAhead(next.segment().id(), own, next.from(), next.to(), SCAN_BYTES),
        Callback.of(
            found -> {
              int cost = (int) Math.min(scansLeft, 1 + found.bytes() / BYTES_PER_EXTRA_SCAN);
              take(next, found, cost, scansLeft);
              scan(scansLeft - cost, done);
            },
            failure -> {
              estimated = true;
              done.accept(counted());
            }));
  }

  /** A scan stands for its share of what is left, so the last one leaves nothing. */
  private void take(Stretch stretch, CountAhead.Counted found, int cost, int scansLeft) {
    long scanned = found.end() - stretch.from();
    long share =
        Math.ceilDiv(stretches.stream().mapToLong(Stretch::length).sum() * cost, scansLeft);
    boolean standsAlone = scanned == stretch.length() && stretches.size() - 1 <= scansLeft - cost;
    long represented = standsAlone ? scanned : Math.max(scanned, share);
    double guessed =
        stretch.segment().recordsAhead(cursor, found.end())
            - stretch.segment().recordsAhead(cursor, stretch.from());
    correction += (found.records() - guessed) * represented / scanned;
    estimated |= represented > scanned;
    for (long left = represented; left > 0; ) {
      Stretch passed = stretches.removeLast();
      if (passed.length() > left) {
        stretches.add(passed.after(left));
      }
      left -= passed.length();
    }
  }

  private Counted counted() {
    double scale = 1 + unvisitedRecords / Math.max(1, visitedRecords);
    return new Counted(Math.max(0, Math.round(guess + correction * scale)), estimated);
  }
}

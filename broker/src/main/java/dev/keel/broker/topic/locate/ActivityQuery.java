package dev.keel.broker.topic.locate;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeyRange;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.TopicActivity;
import dev.keel.protocol.topic.TopicActivity.SegmentActivity;
import dev.keel.protocol.wire.DataRequest.SeekEach;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Counts a topic's records by segment and time. Brokers keep no history for this: the counts are
 * differences between the positions that a replica finds in its time index. A writer that does not
 * answer is not failed over.
 */
public final class ActivityQuery {
  private static final int MAX_SEALED_SEGMENTS = 512;
  private static final int MAX_STEPS = 60;

  /**
   * A topic with many ranges gets fewer steps, so that a query makes about this many seeks at most.
   */
  private static final int MAX_SEEKS = 2_048;

  private final TopicContext context;
  private final SegmentOpener opener;
  private final Topic topic;
  private final List<SealedSegment> sealed;
  private final long fromMillis;
  private final long nowMillis;
  private final long stepMillis;

  /** The window is shortened if it holds too many segments. */
  public ActivityQuery(TopicContext context, SegmentOpener opener, Topic topic, long windowMillis) {
    this.context = context;
    this.opener = opener;
    this.topic = topic;
    this.nowMillis = context.loop().wallMillis();
    this.sealed = topic.sealedSegments().newest(MAX_SEALED_SEGMENTS);
    long window = Math.clamp(windowMillis, 1, nowMillis);
    if (sealed.size() < topic.sealedSegments().count()) {
      window = Math.clamp(nowMillis - sealed.getFirst().lastTimestampMillis(), 1, window);
    }
    long start = nowMillis - window;
    long ranges =
        Stream.concat(
                sealed.stream()
                    .filter(each -> each.lastTimestampMillis() >= start)
                    .map(SealedSegment::segment),
                topic.ranges().stream().map(ActiveRange::segment))
            .map(Segment::keys)
            .distinct()
            .count();
    int steps = Math.clamp(MAX_SEEKS / ranges, 1, MAX_STEPS);
    this.stepMillis = 1000 * Math.ceilDiv(window, 1000L * steps);
    this.fromMillis = start - start % stepMillis;
  }

  public void run(Callback<TopicActivity> done) {
    List<Consumer<Callback<SegmentActivity>>> counts = new ArrayList<>();
    StepFunction lastTimestamps = StepFunction.flat(fromMillis);
    for (SealedSegment each : sealed) {
      if (each.lastTimestampMillis() >= fromMillis) {
        KeyRange keys = each.segment().keys();
        long from = KeySet.of(keys).select(lastTimestamps).highest();
        long to = Math.clamp(each.lastTimestampMillis(), from, nowMillis);
        lastTimestamps = lastTimestamps.max(StepFunction.over(keys, to));
        var span = new SegmentActivity(each.segment(), false, from, to, List.of());
        counts.add(counted -> count(span, each.end(), each.replicas(), counted));
      }
    }
    for (ActiveRange range : topic.ranges()) {
      long from = KeySet.of(range.keys()).select(lastTimestamps).highest();
      var span = new SegmentActivity(range.segment(), true, from, nowMillis, List.of());
      counts.add(counted -> countActive(range, span, counted));
    }
    Gather.all(
        counts,
        Consumer::accept,
        done.<List<SegmentActivity>>delegateFailure(
            segments -> done.ok(new TopicActivity(fromMillis, nowMillis, stepMillis, segments))));
  }

  private void countActive(
      ActiveRange range, SegmentActivity span, Callback<SegmentActivity> done) {
    opener.sendOpen(
        topic,
        range,
        Callback.of(
            acknowledged -> count(span, acknowledged.end(), List.of(range.writer()), done),
            failure -> done.ok(span)));
  }

  private void count(
      SegmentActivity span, long end, List<DiskId> replicas, Callback<SegmentActivity> done) {
    List<Long> stepStarts =
        LongStream.rangeClosed(span.fromMillis() / stepMillis, span.toMillis() / stepMillis)
            .mapToObj(step -> step * stepMillis)
            .toList();
    List<DiskId> sources = replicas.stream().filter(context.view().get()::isUp).toList();
    if (end <= span.segment().start()) {
      done.ok(withCounts(span, Collections.nCopies(stepStarts.size(), end), end));
    } else if (sources.isEmpty()) {
      done.ok(span);
    } else {
      var request = new SeekEach(span.segment().id(), stepStarts, end);
      Gather.<DiskId, SeekEach.Positions>first(
          sources,
          (replica, answered) -> context.replicas().call(replica, request, answered),
          Callback.of(
              found -> done.ok(withCounts(span, found.positions(), end)),
              failure -> done.ok(span)));
    }
  }

  private static SegmentActivity withCounts(SegmentActivity span, List<Long> positions, long end) {
    List<Long> records = new ArrayList<>();
    for (int i = 0; i < positions.size(); i++) {
      records.add((i + 1 < positions.size() ? positions.get(i + 1) : end) - positions.get(i));
    }
    return new SegmentActivity(
        span.segment(), span.active(), span.fromMillis(), span.toMillis(), records);
  }
}

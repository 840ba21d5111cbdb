package dev.keel.broker.topic.locate;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.ResolvedStart;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.protocol.wire.DataRequest.Seek;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Resolves a reader's start to positions, and measures a cursor's lag, by asking the replicas. */
public final class PositionResolver {
  private static final Failure BEYOND_END =
      Failure.refused(
          ErrorCode.INVALID_CURSOR,
          "The cursor lies beyond the topic's last record: pass one exactly as Keel gave it.");

  private final TopicContext context;
  private final SegmentOpener opener;
  private final SegmentLocator locator;

  public PositionResolver(TopicContext context, SegmentOpener opener, SegmentLocator locator) {
    this.context = context;
    this.opener = opener;
    this.locator = locator;
  }

  public void resolve(Topic topic, StartPosition start, Callback<ResolvedStart> done) {
    TopicLayout layout = topic.layout();
    Callback<StepFunction> found =
        done.delegateFailure(positions -> done.ok(new ResolvedStart(layout, positions)));
    switch (start) {
      case StartPosition.Earliest earliest -> found.ok(topic.floor());
      case StartPosition.Latest latest -> acknowledgedEnds(topic, found);
      case StartPosition.At(long time) -> positionsAtTimestamp(topic, time, found);
      case StartPosition.From(DecodedCursor cursor) ->
          found.complete(cursor.in(topic.name(), topic.id()));
    }
  }

  /** Asks only the writers whose segments a position is in, so other ranges may be unavailable. */
  public void checkAcknowledged(Topic topic, StepFunction positions, Callback<Done> done) {
    if (DecodedCursor.bounded(positions) instanceof Result.Failed<StepFunction>(var refusal)) {
      done.fail(refusal);
      return;
    }
    Gather.<ActiveRange, Done>all(
        List.copyOf(topic.ranges()),
        (range, checked) -> {
          long highest = KeySet.of(range.keys()).select(positions).highest();
          if (highest <= range.segment().start()) {
            checked.ok(Done.DONE);
          } else {
            opener.progress(
                topic,
                range,
                checked.delegateFailure(
                    progress ->
                        checked.complete(
                            highest <= progress.end()
                                ? Result.ok(Done.DONE)
                                : Result.failed(BEYOND_END))));
          }
        },
        done.delegateFailure(ranges -> done.ok(Done.DONE)));
  }

  /** An offline range's active segment cannot be measured, and counts as empty. */
  public void lag(Topic topic, StepFunction cursor, Callback<Lag> done) {
    acknowledgedEnds(
        topic,
        range -> range.isOffline(context.map()),
        done.delegateFailure(
            tail -> {
              StepFunction from = cursor.raisedTo(topic.floor());
              double records = topic.sealedSegments().recordsAhead(from);

              for (ActiveRange range : topic.ranges()) {
                records += range.segment().recordsAhead(from, tail.at(range.keys().from()));
              }
              long count = (long) Math.ceil(records);
              long now = context.loop().wallMillis();
              forEachLocation(
                  topic,
                  from,
                  (location, timestampFound) ->
                      firstTimestamp(
                          location,
                          from,
                          location.isActive() ? tail.at(location.range().from()) : location.end(),
                          now,
                          timestampFound),
                  done.<List<Long>>delegateFailure(
                      timestamps ->
                          done.ok(
                              new Lag(
                                  count,
                                  Math.max(
                                      0,
                                      now - timestamps.stream().min(Long::compare).orElse(now))))));
            }));
  }

  /**
   * The positions after every record acknowledged before this call. Such a record lies before its
   * range's active segment, or that segment's writer acknowledged it and knows so.
   */
  private void acknowledgedEnds(Topic topic, Callback<StepFunction> done) {
    acknowledgedEnds(topic, range -> false, done);
  }

  private void acknowledgedEnds(
      Topic topic, Predicate<ActiveRange> takenAsEmpty, Callback<StepFunction> done) {
    Gather.<ActiveRange, StepFunction>all(
        List.copyOf(topic.ranges()),
        (range, found) -> {
          if (takenAsEmpty.test(range)) {
            found.ok(StepFunction.over(range.keys(), range.segment().start()));
          } else {
            opener.progress(
                topic,
                range,
                result ->
                    found.complete(
                        result.map(progress -> StepFunction.over(range.keys(), progress.end()))));
          }
        },
        done.delegateFailure(parts -> done.ok(join(parts))));
  }

  /** Skips the sealed segments that lie before the time, and searches the next. */
  private void positionsAtTimestamp(Topic topic, long time, Callback<StepFunction> done) {
    acknowledgedEnds(
        topic,
        done.delegateFailure(
            tail -> {
              StepFunction from = topic.floor().max(topic.sealedSegments().endsBefore(time));

              forEachLocation(
                  topic,
                  from,
                  (location, found) ->
                      seek(
                          location,
                          time,
                          location.isActive() ? tail.at(location.range().from()) : location.end(),
                          found),
                  done.<List<StepFunction>>delegateFailure(parts -> done.ok(join(parts))));
            }));
  }

  private void seek(SegmentLocation location, long time, long end, Callback<StepFunction> done) {
    if (end <= location.start()) {
      done.ok(location.keys().at(location.start()));
    } else {
      askReplicas(
          location,
          new Seek(location.segment(), time, end),
          done.delegateFailure(found -> done.ok(location.keys().at(found.position()))));
    }
  }

  private void firstTimestamp(
      SegmentLocation location, StepFunction from, long end, long otherwise, Callback<Long> done) {
    long position = Math.max(location.start(), location.keys().select(from).lowest());
    if (position >= end) {
      done.ok(otherwise);
    } else {
      askReplicas(
          location,
          new ReadCopy(location.segment(), position, position + 1, 1, true),
          done.delegateFailure(copied -> done.ok(copied.batches().getFirst().timestampMillis())));
    }
  }

  private <T> void forEachLocation(
      Topic topic,
      StepFunction from,
      BiConsumer<SegmentLocation, Callback<T>> operation,
      Callback<List<T>> done) {
    done.<List<SegmentLocation>>delegateFailure(locations -> Gather.all(locations, operation, done))
        .complete(topic.locations(from));
  }

  private <R> void askReplicas(SegmentLocation location, DataRequest<R> request, Callback<R> done) {
    Gather.<DiskId, R>first(
        locator.withPreferredSourcesFirst(location).sources(),
        (replica, answered) -> context.replicas().call(replica, request, answered),
        done);
  }

  private static StepFunction join(List<StepFunction> parts) {
    return parts.stream().reduce(StepFunction.NONE, StepFunction::max);
  }
}

package dev.keel.broker.topic.locate;

import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.GetCopyEnd;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.protocol.wire.TopicRequest.MeasureLag;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Measures how far a cursor is behind the end of a topic, by asking the replicas. */
public final class LagMeter {
  private final TopicContext context;
  private final PositionResolver positions;
  private final FirstRecordSearch firstRecords;

  public LagMeter(TopicContext context, PositionResolver positions) {
    this.context = context;
    this.positions = positions;
    this.firstRecords = new FirstRecordSearch(this::ask);
  }

  public void measure(Topic topic, MeasureLag request, Callback<Lag> done) {
    done.<StepFunction>delegateFailure(cursor -> measure(topic, cursor, request.group(), done))
        .complete(DecodedCursor.bounded(request.fromIn(topic.id())));
  }

  private void measure(
      Topic topic, StepFunction cursor, @Nullable GroupName group, Callback<Lag> done) {
    boolean offline = topic.hasOfflineRange(context.map());
    BiConsumer<StepFunction, FirstRecordSearch.Found> count =
        (tail, found) ->
            readable(
                topic,
                topic.skipMissing(found.from()),
                tail,
                done.delegateFailure(
                    readable -> {
                      Lag lag =
                          MissingRecords.addTo(readable, topic, cursor, found.beforeGaps(), group);
                      done.ok(offline || !found.complete() ? lag.asEstimate() : lag);
                    }));
    ends(
        topic,
        done.delegateFailure(
            tail ->
                firstRecords.run(
                    topic,
                    topic.skipMissing(cursor),
                    tail,
                    done.delegateFailure(found -> count.accept(tail, found)))));
  }

  /** An offline range has no writer, so its end is taken from the copy that survives. */
  private void ends(Topic topic, Callback<StepFunction> done) {
    PositionResolver.ends(
        topic,
        (range, isSuccessor, found) -> {
          if (isSuccessor) {
            found.ok(range.segment().start());
          } else if (range.isOffline(context.map())) {
            survivingEnd(range, found);
          } else {
            positions.acknowledgedEnd(topic, range, PositionResolver.ANY_TIME, found);
          }
        },
        done);
  }

  /** The lag in the records that are there. Each step of {@code from} is at its first record. */
  private void readable(Topic topic, StepFunction from, StepFunction tail, Callback<Lag> done) {
    RecordCount count =
        new RecordCount(
            topic, from, tail, (location, scan, counted) -> ask(topic, location, scan, counted));
    long now = context.loop().wallMillis();
    positions.<Lag>forEachLocation(
        topic,
        from,
        (location, found) -> {
          long position = Math.max(location.start(), location.keys().select(from).lowest());
          if (position
              >= (location.isActive() ? tail.at(location.range().from()) : location.end())) {
            found.ok(Lag.NONE);
          } else {
            ask(
                topic,
                location,
                new ReadCopy(location.segment(), position, position + 1, 1, true),
                found.delegateFailure(
                    read -> {
                      long age = Math.max(0, now - read.batches().getFirst().timestampMillis());
                      found.ok(new Lag(1, age, false, false, position));
                    }));
          }
        },
        done.delegateFailure(
            firsts -> {
              Lag first = firsts.stream().reduce(Lag.NONE, Lag::plus);
              // A sample may miss every record of a rare key.
              count.run(
                  counted ->
                      done.ok(
                          new Lag(
                              Math.max(counted.records(), first.records()),
                              first.millis(),
                              counted.estimated(),
                              false,
                              first.oldestPosition())));
            }));
  }

  private void survivingEnd(ActiveRange range, Callback<Long> done) {
    long start = range.segment().start();
    Gather.<DiskId, GetCopyEnd.End>each(
        range.survivors(context.map()).stream().filter(context::isUsable).toList(),
        (survivor, found) -> context.replicas().call(survivor, new GetCopyEnd(range.id()), found),
        results ->
            done.ok(
                Gather.values(results).stream()
                    .map(GetCopyEnd.End::position)
                    .reduce(start, Math::max)));
  }

  private <R> void ask(
      Topic topic, SegmentLocation location, DataRequest<R> request, Callback<R> done) {
    ActiveRange range = topic.rangeAt(location.range().from());
    List<DiskId> survivors =
        location.isActive() && range.isOffline(context.map())
            ? range.survivors(context.map())
            : List.of();
    positions.askReplicas(
        survivors.isEmpty()
            ? location
            : SegmentLocation.of(range.segment(), location.end(), location.keys(), survivors),
        request,
        done);
  }
}

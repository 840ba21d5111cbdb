package dev.keel.broker.topic;

import dev.keel.broker.topic.state.Range;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.topic.Lag;
import dev.keel.protocol.topic.Layout;
import dev.keel.protocol.topic.Leg;
import dev.keel.protocol.topic.Origin;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.Copy;
import dev.keel.protocol.wire.DataRequest.Seek;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Answers what takes the replicas' help: where a start lies, and how far a cursor is behind. */
final class Surveyor {
  private static final Failure FROM_THE_FUTURE =
      Failure.refused(
          ErrorCode.INVALID_CURSOR,
          "The cursor lies beyond the topic's last record: pass one exactly as Keel gave it.");

  private final TopicContext context;
  private final Opener opener;
  private final Locator locator;

  Surveyor(TopicContext context, Opener opener, Locator locator) {
    this.context = context;
    this.opener = opener;
    this.locator = locator;
  }

  void resolve(Topic topic, Start start, Callback<Origin> done) {
    Layout layout = topic.layout();
    Callback<Steps> found = done.after(positions -> done.ok(new Origin(layout, positions)));
    switch (start) {
      case Start.Earliest earliest -> found.ok(topic.floor());
      case Start.Latest latest -> acknowledged(topic, found);
      case Start.At(long time) -> firstStampedFrom(topic, time, found);
      case Start.From(Cursor cursor) -> found.complete(cursor.in(topic.name(), topic.id()));
    }
  }

  /** Asks only the writers whose segments a position is in, so other ranges may be unavailable. */
  void checkAcknowledged(Topic topic, Steps positions, Callback<Done> done) {
    if (Cursor.bounded(positions) instanceof Result.Failed<Steps>(var refusal)) {
      done.fail(refusal);
      return;
    }
    Gather.<Range, Done>all(
        List.copyOf(topic.ranges()),
        (range, checked) -> {
          long highest = KeySet.of(range.keys()).select(positions).highest();
          if (highest <= range.segment().start()) {
            checked.ok(Done.DONE);
          } else {
            opener.progress(
                topic,
                range,
                checked.after(
                    progress ->
                        checked.complete(
                            highest <= progress.end()
                                ? Result.ok(Done.DONE)
                                : Result.failed(FROM_THE_FUTURE))));
          }
        },
        done.after(ranges -> done.ok(Done.DONE)));
  }

  /** An offline range's active segment cannot be measured, and counts as empty. */
  void lag(Topic topic, Steps cursor, Callback<Lag> done) {
    acknowledged(
        topic,
        range -> range.isOffline(context.map()),
        done.after(
            tail -> {
              Steps from = cursor.raisedTo(topic.floor());
              double records = 0;
              for (SealedSegment sealed : topic.history().all()) {
                records += recordsAhead(from, sealed.segment(), sealed.end());
              }
              for (Range range : topic.ranges()) {
                records += recordsAhead(from, range.segment(), tail.at(range.keys().from()));
              }
              long count = (long) Math.ceil(records);
              long now = context.loop().wallMillis();
              forEachLeg(
                  topic,
                  from,
                  (leg, stamped) ->
                      firstStamp(
                          leg,
                          from,
                          leg.isActive() ? tail.at(leg.range().from()) : leg.end(),
                          now,
                          stamped),
                  done.<List<Long>>after(
                      stamps ->
                          done.ok(
                              new Lag(
                                  count,
                                  Math.max(
                                      0, now - stamps.stream().min(Long::compare).orElse(now))))));
            }));
  }

  /**
   * The positions after every record acknowledged before this call. Such a record lies before its
   * range's active segment, or that segment's writer acknowledged it and knows so.
   */
  private void acknowledged(Topic topic, Callback<Steps> done) {
    acknowledged(topic, range -> false, done);
  }

  private void acknowledged(Topic topic, Predicate<Range> takenAsEmpty, Callback<Steps> done) {
    Gather.<Range, Steps>all(
        List.copyOf(topic.ranges()),
        (range, found) -> {
          if (takenAsEmpty.test(range)) {
            found.ok(Steps.over(range.keys(), range.segment().start()));
          } else {
            opener.progress(
                topic,
                range,
                result ->
                    found.complete(
                        result.map(progress -> Steps.over(range.keys(), progress.end()))));
          }
        },
        done.after(parts -> done.ok(join(parts))));
  }

  /**
   * A key's stamps fall only after a wrong one, which the segment's date caps. So whole segments
   * can be passed over, and only one has to be searched.
   */
  private void firstStampedFrom(Topic topic, long time, Callback<Steps> done) {
    acknowledged(
        topic,
        done.after(
            tail -> {
              Steps from = topic.floor();
              for (SealedSegment sealed : topic.history().all()) {
                from =
                    sealed.lastTimestampMillis() < time
                        ? from.max(Steps.over(sealed.segment().keys(), sealed.end()))
                        : from;
              }
              forEachLeg(
                  topic,
                  from,
                  (leg, found) ->
                      seek(
                          leg,
                          time,
                          leg.isActive() ? tail.at(leg.range().from()) : leg.end(),
                          found),
                  done.<List<Steps>>after(parts -> done.ok(join(parts))));
            }));
  }

  private void seek(Leg leg, long time, long end, Callback<Steps> done) {
    if (end <= leg.start()) {
      done.ok(leg.keys().at(leg.start()));
    } else {
      askReplicas(
          leg,
          new Seek(leg.segment(), time, end),
          done.after(found -> done.ok(leg.keys().at(found.position()))));
    }
  }

  private void firstStamp(Leg leg, Steps from, long end, long otherwise, Callback<Long> done) {
    long position = Math.max(leg.start(), leg.keys().select(from).lowest());
    if (position >= end) {
      done.ok(otherwise);
    } else {
      askReplicas(
          leg,
          new Copy(leg.segment(), position, position + 1, 1, true),
          done.after(copied -> done.ok(copied.batches().getFirst().timestampMillis())));
    }
  }

  private <T> void forEachLeg(
      Topic topic, Steps from, BiConsumer<Leg, Callback<T>> operation, Callback<List<T>> done) {
    done.<List<Leg>>after(legs -> Gather.all(legs, operation, done)).complete(topic.legs(from));
  }

  private <R> void askReplicas(Leg leg, DataRequest<R> request, Callback<R> done) {
    Gather.<DiskId, R>first(
        locator.withLikeliestFirst(leg).sources(),
        (replica, answered) -> context.replicas().call(replica, request, answered),
        done);
  }

  /**
   * Where a cursor is further on for some of a segment's keys, their records are taken to be even.
   */
  private static double recordsAhead(Steps from, Segment segment, long end) {
    double records = 0;
    for (Steps.Step step : KeySet.of(segment.keys()).select(from).present()) {
      double share = (double) (step.to() - step.from()) / segment.keys().width();
      records += share * Math.max(0, end - Math.max(step.value(), segment.start()));
    }
    return records;
  }

  private static Steps join(List<Steps> parts) {
    return parts.stream().reduce(Steps.NONE, Steps::max);
  }
}

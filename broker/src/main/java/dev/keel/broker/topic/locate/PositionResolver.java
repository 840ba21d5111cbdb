package dev.keel.broker.topic.locate;

import dev.keel.broker.access.EndSigner;
import dev.keel.broker.topic.TopicContext;
import dev.keel.broker.topic.state.ActiveRange;
import dev.keel.broker.topic.state.Topic;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.ResolvedStart;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.protocol.wire.DataRequest.Seek;
import dev.keel.protocol.wire.TopicRequest.FindResent;
import java.util.List;
import java.util.function.BiConsumer;

/** Resolves a reader's start to positions, and checks positions, by asking the replicas. */
public final class PositionResolver {
  /** A caller's "now" may be a little ahead of the writers', so it is made to wait for them. */
  private static final long MAX_WAIT_MILLIS = 2_000;

  static final long ANY_TIME = Long.MIN_VALUE;
  private static final int SEARCH_BYTES = 512 << 10;

  private static final Failure NOT_YET =
      Failure.refused(ErrorCode.UNAVAILABLE, "The topic has not quite reached that time.");
  private static final Failure FUTURE_TIME =
      Failure.refused(
          ErrorCode.BAD_REQUEST,
          "That time has not come yet, by the brokers' clocks: start from it once it has.");

  private final TopicContext context;
  private final SegmentOpener opener;
  private final SegmentLocator locator;
  private final EndSigner signer;

  public PositionResolver(
      TopicContext context, SegmentOpener opener, SegmentLocator locator, EndSigner signer) {
    this.signer = signer;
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
      case StartPosition.Latest latest -> acknowledgedEnds(topic, ANY_TIME, found);
      case StartPosition.At(long time) -> positionsAtTimestamp(topic, time, found);
      case StartPosition.From(DecodedCursor cursor) ->
          found.complete(cursor.in(topic.name(), topic.id()));
    }
  }

  public void skipMissing(Topic topic, StepFunction from, Callback<ResolvedStart> done) {
    done.complete(
        DecodedCursor.bounded(from)
            .map(cursor -> new ResolvedStart(topic.layout(), topic.skipMissing(cursor))));
  }

  /**
   * Asks only the writers whose segments a position is in, so other ranges may be unavailable. A
   * signed end stands in for a writer that cannot answer. A surviving copy cannot: it does not know
   * which of its records were acknowledged.
   */
  public void checkAcknowledged(
      Topic topic, StepFunction positions, List<SignedEnd> signedEnds, Callback<Done> done) {
    if (DecodedCursor.bounded(positions) instanceof Result.Failed<StepFunction>(var refusal)) {
      done.fail(refusal);
      return;
    }
    if (topic.isOfAnotherHistory(positions)) {
      done.fail(DecodedCursor.TAKEN_BACK);
      return;
    }
    StepFunction proven = provenWithoutWriters(topic, positions, signedEnds);
    ActiveRangeQuery.<Done>askAll(
        topic,
        (range, isSuccessor, checked) -> {
          StepFunction unproven =
              inSegment(range, positions).above(KeySet.of(range.keys()).select(proven));
          if (unproven.isEmpty()) {
            checked.ok(Done.DONE);
          } else {
            checkAtWriter(topic, range, unproven.highest(), checked);
          }
        },
        done.delegateFailure(
            ranges ->
                // A seal that has ended meanwhile may have skipped some of the positions.
                done.complete(
                    topic.isOfAnotherHistory(positions)
                        ? Result.failed(DecodedCursor.TAKEN_BACK)
                        : Result.ok(Done.DONE))));
  }

  private void checkAtWriter(Topic topic, ActiveRange range, long position, Callback<Done> done) {
    opener.progress(
        topic,
        range,
        done.delegateFailure(
            progress ->
                done.complete(
                    position <= progress.end()
                        ? Result.ok(Done.DONE)
                        : Result.failed(DecodedCursor.BEYOND_END))));
  }

  /** One pass for all the ranges, since a caller may send tens of thousands of ends. */
  private StepFunction provenWithoutWriters(
      Topic topic, StepFunction positions, List<SignedEnd> signedEnds) {
    if (signedEnds.isEmpty()) {
      return StepFunction.NONE;
    }
    StepFunction inDoubt =
        StepFunction.maxOf(
            topic.ranges().stream()
                .filter(locator::lacksMajority)
                .map(range -> inSegment(range, positions))
                .toList());
    List<SignedEnd> own =
        signedEnds.stream().filter(end -> end.topic().equals(topic.id())).toList();
    return new KeySet(inDoubt).select(signer.provenBy(own, inDoubt));
  }

  private static StepFunction inSegment(ActiveRange range, StepFunction positions) {
    return KeySet.of(range.keys())
        .select(positions)
        .above(StepFunction.flat(range.segment().start()));
  }

  /** Reads some of the next segment of the first keys that have one. */
  public void findResent(Topic topic, FindResent request, Callback<FindResent.Page> done) {
    if (!topic.id().equals(request.id()) || request.from().isEmpty()) {
      done.fail(DecodedCursor.foreignTo(topic.name()));
      return;
    }
    if (mayBeOfAnotherHistory(topic, request)) {
      done.fail(DecodedCursor.TAKEN_BACK);
      return;
    }
    Callback<StepFunction> bounded =
        done.delegateFailure(
            from ->
                done.<List<SegmentLocation>>delegateFailure(
                        locations -> {
                          SegmentLocation location = locations.getFirst();
                          Callback<Long> ended =
                              done.delegateFailure(
                                  end ->
                                      searchForResent(
                                          request, topic.floor(), from, location, end, done));
                          if (location.isActive()) {
                            acknowledgedEnd(
                                topic, topic.rangeAt(location.range().from()), ANY_TIME, ended);
                          } else {
                            ended.ok(location.end());
                          }
                        })
                    .complete(topic.locations(from)));
    bounded.complete(DecodedCursor.bounded(request.from()).map(topic::skipMissing));
  }

  /** The cases that the topic's skips do not show. */
  private boolean mayBeOfAnotherHistory(Topic topic, FindResent request) {
    SegmentId tail = request.tail();
    // A recovery jumps over the positions of every history, and keeps no skip that would tell.
    if (tail != null
        && tail.number() < context.topics().counterFloor()
        && context.topics().sealed(tail) == null) {
      return true;
    }
    // A topic whose skips have all expired would find nothing there, and not refuse.
    return topic.ranges().stream()
        .anyMatch(
            range -> inSegment(range, request.from()).highest() > range.segment().positionLimit());
  }

  private void searchForResent(
      FindResent request,
      StepFunction floor,
      StepFunction from,
      SegmentLocation location,
      long end,
      Callback<FindResent.Page> done) {
    StepFunction otherKeys = KeySet.ALL.minus(location.keys()).select(request.from());
    boolean passedExpired =
        location.keys().select(request.from().raisedTo(floor)).exceeds(request.from());
    long position = Math.max(location.start(), location.keys().select(from).lowest());
    if (position >= end) {
      done.ok(new FindResent.Page(List.of(), otherKeys, Long.MAX_VALUE, passedExpired));
      return;
    }
    askReplicas(
        location,
        new ReadCopy(location.segment(), position, end, SEARCH_BYTES, true),
        done.delegateFailure(
            read -> {
              Batch last = read.batches().getLast();
              done.ok(
                  new FindResent.Page(
                      read.batches().stream()
                          .filter(batch -> mayHoldResend(batch, request))
                          .toList(),
                      location.isActive() && last.end() >= end
                          ? otherKeys
                          : request.from().max(location.keys().at(last.end())),
                      read.batches().getFirst().timestampMillis(),
                      passedExpired));
            }));
  }

  private static boolean mayHoldResend(Batch batch, FindResent request) {
    return batch.sender().isRepublisher()
        || (batch.timestampMillis() <= request.untilMillis()
            && batch.sequenceBounds()[0]
                <= request.lastSequences().getOrDefault(batch.sender(), 0L));
  }

  /**
   * The positions after every record acknowledged before this call. Such a record lies before its
   * range's active segment, or that segment's writer acknowledged it and knows so. A segment that
   * began during the call has none.
   *
   * @param time it fails if a record beyond those positions may yet be stamped before this
   */
  private void acknowledgedEnds(Topic topic, long time, Callback<StepFunction> done) {
    ends(
        topic,
        (range, isSuccessor, found) -> {
          if (isSuccessor && time == ANY_TIME) {
            found.ok(range.segment().start());
          } else {
            acknowledgedEnd(topic, range, time, found);
          }
        },
        done);
  }

  void acknowledgedEnd(Topic topic, ActiveRange range, long time, Callback<Long> done) {
    opener.progress(
        topic,
        range,
        done.delegateFailure(
            progress -> {
              // The writer's clock may be the wrong one, and then this request has it corrected.
              long now = Math.max(progress.nowMillis(), context.loop().wallMillis());
              if (time <= progress.laterFromMillis()) {
                done.ok(progress.end());
              } else {
                done.fail(time <= now + MAX_WAIT_MILLIS ? NOT_YET : FUTURE_TIME);
              }
            }));
  }

  static void ends(
      Topic topic, ActiveRangeQuery.Question<Long> endOf, Callback<StepFunction> done) {
    ActiveRangeQuery.<StepFunction>askAll(
        topic,
        (range, isSuccessor, found) ->
            endOf.ask(
                range,
                isSuccessor,
                found.delegateFailure(end -> found.ok(StepFunction.over(range.keys(), end)))),
        done.delegateFailure(parts -> done.ok(StepFunction.maxOf(parts))));
  }

  /** Skips the sealed segments that lie before the time, and searches the next. */
  private void positionsAtTimestamp(Topic topic, long time, Callback<StepFunction> done) {
    acknowledgedEnds(
        topic,
        time,
        done.delegateFailure(
            tail -> {
              StepFunction from =
                  topic.skipMissing(topic.floor().max(topic.sealedSegments().endsBefore(time)));

              forEachLocation(
                  topic,
                  from,
                  (location, found) ->
                      seek(
                          location,
                          time,
                          location.isActive() ? tail.at(location.range().from()) : location.end(),
                          found),
                  done.<List<StepFunction>>delegateFailure(
                      parts ->
                          done.ok(
                              topic
                                  .gaps()
                                  .keepAhead(topic.skipMissing(StepFunction.maxOf(parts)), time)
                                  .max(topic.floor()))));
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

  <T> void forEachLocation(
      Topic topic,
      StepFunction from,
      BiConsumer<SegmentLocation, Callback<T>> operation,
      Callback<List<T>> done) {
    done.<List<SegmentLocation>>delegateFailure(locations -> Gather.all(locations, operation, done))
        .complete(topic.locations(from));
  }

  <R> void askReplicas(SegmentLocation location, DataRequest<R> request, Callback<R> done) {
    Gather.<DiskId, R>first(
        locator.withPreferredSourcesFirst(location).sources(),
        (replica, answered) -> context.replicas().call(replica, request, answered),
        done);
  }
}

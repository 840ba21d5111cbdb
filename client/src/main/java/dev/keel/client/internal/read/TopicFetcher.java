package dev.keel.client.internal.read;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.ProducerHistory;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.TopicRequest.Locate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fetches some keys of one topic, following them from segment to segment. Each key is either on one
 * stream, open or paused, or waiting to be located, and a stream's keys are located afresh only
 * when it has ended. So a key's records arrive in order, whatever splits, merges or fails.
 */
final class TopicFetcher {
  private static final int BUFFER_BYTES = 8 << 20;
  private static final int MIN_WINDOW_BYTES = 16 << 10;
  private static final int INITIAL_WINDOW_BYTES = 1 << 20;
  private static final int MAX_WINDOW_BYTES = 4 << 20;
  private static final Duration RECHECK_TIMEOUT = Duration.ofSeconds(2);

  private final ClientSession session;
  private final RecordStreams streams;
  private final PollDispatcher dispatcher;
  private final TopicName topic;
  private final TopicId id;
  private final Map<SegmentId, RecordStream> recordStreams = new LinkedHashMap<>();
  private final List<SegmentId> failedSegments = new ArrayList<>();

  /**
   * Locations that need no look-up: they succeed a segment that has ended, or were stopped for
   * their token.
   */
  private final List<SegmentLocation> knownLocations = new ArrayList<>();

  private ConsumedPosition consumedPosition;
  private StepFunction unlocated;

  private @Nullable DiskId lastFailedSource;
  private long bufferedBytes;
  private int failures;
  private boolean locating;
  private boolean halted;
  private boolean closed;

  TopicFetcher(
      ClientSession session,
      RecordStreams streams,
      PollDispatcher dispatcher,
      TopicName topic,
      TopicId id,
      ConsumedPosition from) {
    this.session = session;
    this.streams = streams;
    this.dispatcher = dispatcher;
    this.topic = topic;
    this.id = id;
    this.consumedPosition = from;
    this.unlocated = from.wanted().select(from.positions());
  }

  TopicName topic() {
    return topic;
  }

  TopicId id() {
    return id;
  }

  ConsumedPosition consumedPosition() {
    return consumedPosition;
  }

  /** Notes that the application has got to {@code reached}, over some records or over none. */
  void advanceTo(StepFunction reached, boolean overRecords) {
    consumedPosition = consumedPosition.advancedTo(reached, overRecords);
  }

  /** Whether all readable records have arrived. */
  boolean isCaughtUp() {
    return unlocated.isEmpty()
        && !readAhead().hasPaused()
        && recordStreams.values().stream().allMatch(RecordStream::isCaughtUp);
  }

  /**
   * Starts, or goes on after a failure that the dispatcher's owner has dealt with. Streams under an
   * old token are opened afresh now, or their next record would wait for that.
   */
  void resume() {
    halted = false;
    for (RecordStream recordStream : List.copyOf(recordStreams.values())) {
      if (!Objects.equals(recordStream.memberToken(), dispatcher.memberToken())) {
        recordStream.cancel();
        markUnlocated(recordStream);
        knownLocations.add(recordStream.location());
      }
    }
    locateSoon();
  }

  /** Finds out whether what has halted it still holds. */
  void recheck(Callback<Done> done) {
    if (halted && !unlocated.isEmpty()) {
      session.call(
          lookUp(List.of()), RECHECK_TIMEOUT, done.delegateFailure(found -> done.ok(Done.DONE)));
    } else {
      done.ok(Done.DONE);
    }
  }

  void close() {
    closed = true;
    recordStreams.values().forEach(RecordStream::cancel);
    recordStreams.clear();
    readAhead().forget(this);
    readAhead().remove(bufferedBytes);
    bufferedBytes = 0;
  }

  ReadAhead readAhead() {
    return dispatcher.readAhead();
  }

  void pause(RecordStream recordStream) {
    recordStream.cancel();
    recordStreams.remove(recordStream.location().segment());
    readAhead().pause(recordStream);
    dispatcher.recheckPoll();
  }

  RecordStream reopen(RecordStream paused) {
    int windowBytes = Math.min(shareAmong(recordStreams.size() + 1), INITIAL_WINDOW_BYTES);
    return open(paused.location(), paused.reached(), paused.successors(), true, windowBytes);
  }

  /** Only a new stream's first batch resets the backoff: the other streams were not failing. */
  void received(FetchedBatch fetchedBatch, boolean firstOfStream) {
    failures = firstOfStream ? 0 : failures;
    bufferedBytes += fetchedBatch.weight();
    readAhead().add(fetchedBatch.weight());
    dispatcher.add(fetchedBatch);
  }

  void consumed(int bytes) {
    boolean wasHeldBack = bufferedBytes >= MIN_WINDOW_BYTES;
    bufferedBytes -= bytes;
    readAhead().remove(bytes);
    if (wasHeldBack) {
      locateSoon();
    }
  }

  /** How far a stream's window may grow. */
  int shareBytes() {
    return shareAmong(recordStreams.size());
  }

  void ended(RecordStream recordStream, @Nullable Failure failure) {
    markUnlocated(recordStream);
    if (failure != null && failure.redirect() != null && failure.code() != ErrorCode.NOT_OWNER) {
      knownLocations.add(recordStream.location());
    } else if (failure == null && !recordStream.location().isActive()) {
      knownLocations.addAll(recordStream.successors());
    } else if (recordStream.location().isActive() && (failure == null || failure.isTransient())) {
      failedSegments.add(recordStream.location().segment());
    }
    // A refusal of a token that the member no longer uses is no failure. Nor is that of a location
    // whose signature is older than the brokers' bootstrap token.
    if (failure == null
        || (recordStream.isRemembered() && failure.code() == ErrorCode.FORBIDDEN)
        || !Objects.equals(recordStream.memberToken(), dispatcher.memberToken())) {
      locateSoon();
    } else {
      lastFailedSource = recordStream.source();
      failed(failure);
    }
  }

  private void markUnlocated(RecordStream recordStream) {
    recordStreams.remove(recordStream.location().segment());
    unlocated = unlocated.max(recordStream.reached());
    if (readAhead().hasPaused()) {
      dispatcher.recheckPoll(); // It is another stream's turn.
    }
  }

  private void failed(Failure failure) {
    failures++;
    // NOT_OWNER is temporary: a range was merged, and the group has yet to choose its one reader.
    if (failure.isTransient() || failure.code() == ErrorCode.NOT_OWNER) {
      locateSoon();
    } else if (!halted) {
      halted = true;
      dispatcher.halted(failure);
    }
  }

  private void locateSoon() {
    if (!locating
        && !halted
        && !unlocated.isEmpty()
        && bufferedBytes < Math.clamp(streams.shareBytes(), MIN_WINDOW_BYTES, BUFFER_BYTES)) {
      locating = true;
      session.retries().after(failures, this::locate);
    }
  }

  private void locate() {
    if (closed) {
      return;
    }
    if (!knownLocations.isEmpty()) {
      var locations =
          new Locate.Locations(List.copyOf(knownLocations), Map.of(), ProducerHistory.NONE);
      knownLocations.clear();
      locating = false;
      located(locations, true);
      return;
    }
    var request = lookUp(List.copyOf(failedSegments));
    failedSegments.clear();
    session.call(
        request,
        result -> {
          if (!closed) {
            locating = false;
            Callback.<Locate.Locations>of(found -> located(found, false), this::failed)
                .complete(result);
          }
        });
  }

  private Locate lookUp(List<SegmentId> suspects) {
    var member = dispatcher.memberToken();
    return new Locate(
        topic,
        id,
        unlocated,
        suspects,
        null,
        member == null ? null : member.memberRef().group(),
        null);
  }

  private void located(Locate.Locations found, boolean remembered) {
    failures += found.locations().isEmpty() ? 1 : 0;
    int windowBytes =
        Math.min(shareAmong(recordStreams.size() + found.locations().size()), INITIAL_WINDOW_BYTES);
    for (SegmentLocation location : found.locations()) {
      StepFunction from = location.keys().select(unlocated);
      unlocated = KeySet.ALL.minus(location.keys()).select(unlocated);
      var successors = found.successors().getOrDefault(location.segment(), List.of());
      open(location, from, successors, remembered, windowBytes);
    }
    locateSoon();
  }

  private RecordStream open(
      SegmentLocation location,
      StepFunction from,
      List<SegmentLocation> successors,
      boolean remembered,
      int windowBytes) {
    // After a merge the halves arrive one by one. One stream for both lets their cursor be one
    // step.
    RecordStream earlier = recordStreams.get(location.segment());
    if (earlier != null) {
      earlier.cancel();
      from = from.max(earlier.reached());
    }
    RecordStream recordStream =
        new RecordStream(session, streams, this, location, sourceOf(location), from, windowBytes);
    recordStream.setSuccessors(successors);
    if (remembered) {
      recordStream.markRemembered();
    }
    recordStreams.put(location.segment(), recordStream);
    recordStream.open(dispatcher.memberToken());
    return recordStream;
  }

  private int shareAmong(int count) {
    return Math.clamp(
        Math.min(streams.shareBytes(), BUFFER_BYTES / Math.max(1, count)),
        MIN_WINDOW_BYTES,
        MAX_WINDOW_BYTES);
  }

  private DiskId sourceOf(SegmentLocation location) {
    return location.sources().stream()
        .filter(source -> !source.equals(lastFailedSource) && !session.connections().isDown(source))
        .findFirst()
        .orElseGet(
            () ->
                location.sources().get(session.loop().random().nextInt(location.sources().size())));
  }
}

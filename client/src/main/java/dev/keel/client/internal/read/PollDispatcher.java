package dev.keel.client.internal.read;

import dev.keel.client.ReadRecord;
import dev.keel.client.internal.session.CancellableCallback;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.ResolvedStart;
import dev.keel.protocol.topic.TopicLayout;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.TopicRequest.SkipMissing;
import dev.keel.runtime.DeadlineTimer;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Completes a reader's or consumer's polls from the batches that its {@link TopicFetcher}s bring.
 */
public final class PollDispatcher {
  /** How long the first records wait for those of other ranges, so that a one-off read gets all. */
  private static final Duration FIRST_POLL_LINGER = Duration.ofMillis(250);

  /** A reader that is given records this old, with more waiting behind them, is lagging. */
  private static final Duration LAG_THRESHOLD = Duration.ofSeconds(2);

  /** A reader, or a member of a group. */
  public interface Owner {
    Owner NONE = new Owner() {};

    Owner GATEWAY =
        new Owner() {
          @Override
          public boolean restartsAfterFailure() {
            return true;
          }
        };

    default Notice.Subscribe.@Nullable MemberToken memberToken() {
      return null;
    }

    /** While this is false, polls get no records. Call {@link #recheckPoll} when it turns true. */
    default boolean mayHandOut() {
      return true;
    }

    /**
     * Whether a failed poll loses the way that its streams have come. Then it is answered empty if
     * it has moved, though it has not reached the end.
     */
    default boolean restartsAfterFailure() {
      return false;
    }

    /** A fetcher has halted. Unless the owner can recover, the application must be told. */
    default void halted(PollDispatcher dispatcher, Failure failure) {
      dispatcher.report(failure);
    }
  }

  private final ClientSession session;
  private final Loop loop;
  private final RecordStreams streams;
  private final Owner owner;
  private final ReadAhead readAhead;
  private final Deferred pollCheck;
  private final DeadlineTimer deadlineTimer;
  private final FetchBuffer fetchBuffer = new FetchBuffer();
  private @Nullable PendingPoll poll;
  private Map<TopicId, StepFunction> positionsAtPoll = Map.of();
  private @Nullable Failure pendingFailure;
  private long recordsBeforeFailure;
  private boolean failureMayBeOutdated;
  private boolean recheckingFailure;
  private @Nullable Timer lingerTimer;
  private boolean lingerOver;
  private boolean onceCaughtUp;
  private boolean interrupted;
  private boolean resumesAtPoll;
  private boolean closed;

  public PollDispatcher(ClientSession session, RecordStreams streams, Owner owner) {
    this.session = session;
    this.loop = session.loop();
    this.streams = streams;
    this.owner = owner;
    this.readAhead =
        new ReadAhead(
            streams.readAhead(),
            () -> isPolled() && fetchBuffer.records() == 0,
            this::dropReadAhead);
    this.pollCheck =
        new Deferred(
            loop,
            () -> {
              tryCompletePoll();
              readAhead.reopenSome();
            });
    this.deadlineTimer = new DeadlineTimer(loop, this::tryCompletePoll);
  }

  /**
   * Starts a topic afresh at {@code positions}, and reads those of its keys that are {@code
   * wanted}.
   */
  public void read(TopicName topic, TopicId id, StepFunction positions, KeySet wanted) {
    read(topic, id, new ConsumedPosition(wanted, positions, handedOut(id)));
  }

  /** Takes back the records that it has given out from these positions on. */
  public void rewind(Map<TopicId, StepFunction> firsts) {
    for (TopicFetcher fetcher : fetchBuffer.fetchers()) {
      StepFunction to = firsts.get(fetcher.id());
      if (to != null) {
        read(fetcher.topic(), fetcher.id(), fetcher.consumedPosition().rewoundTo(to));
      }
    }
  }

  /** Forgets every topic, and any pending failure. */
  public void clear() {
    fetchBuffer.clear();
    pendingFailure = null;
  }

  public void close() {
    closed = true;
    deadlineTimer.cancel();
    clear();
    if (poll != null) {
      answer(poll, Result.failed(ClientSession.CLOSED));
    }
  }

  public Map<TopicId, StepFunction> positions() {
    return fetchBuffer.positions();
  }

  /** Whether a cursor could have been given out here, since the last {@link #clear}. */
  public boolean hasReached(DecodedCursor cursor) {
    for (Map.Entry<TopicId, StepFunction> topic : cursor.positions().entrySet()) {
      if (!fetchBuffer.hasReached(topic.getKey(), topic.getValue())) {
        return false;
      }
    }
    return true;
  }

  /** The positions as of the last record given out. Only these have to be committed. */
  public StepFunction handedOut(TopicId id) {
    ConsumedPosition consumedPosition = fetchBuffer.consumedPosition(id);
    return consumedPosition == null ? StepFunction.NONE : consumedPosition.handedOut();
  }

  /** The topic in which the reader is lagging, judging by the records that it has just taken. */
  public Optional<TopicName> laggingIn(List<ReadRecord> taken) {
    boolean lagging =
        fetchBuffer.records() > 0
            && !taken.isEmpty()
            && loop.wallMillis() - taken.getLast().timestampMillis() > LAG_THRESHOLD.toMillis();
    return lagging ? Optional.of(new TopicName(taken.getLast().topic())) : Optional.empty();
  }

  /** If the poll turns out to be cancelled, its records are read again for the next poll. */
  public void poll(int max, Duration wait, CancellableCallback<List<ReadRecord>> done) {
    if (poll != null && poll.isCancelled()) {
      answer(poll, Result.failed(ClientSession.CLOSED));
    }
    if (closed) {
      done.fail(ClientSession.CLOSED);
    } else if (poll != null) {
      done.refuse(ErrorCode.CONFLICT, "Wait for one poll to complete before making the next.");
    } else {
      positionsAtPoll = onceCaughtUp ? Map.of() : positions();
      failureMayBeOutdated = pendingFailure != null && !fetchBuffer.fetchers().isEmpty();
      poll = new PendingPoll(max, loop.nanoTime(), wait, done);
      readAhead.onPoll();
      if (resumesAtPoll) {
        resumesAtPoll = false;
        resume();
      }
      pollCheck.request();
    }
  }

  /** Whether the application is waiting in a poll. */
  public boolean isPolled() {
    return poll != null && !poll.isCancelled();
  }

  public void recheckPoll() {
    pollCheck.request();
  }

  /** Has the waiting poll, or else the next, return without waiting for records. */
  public void interrupt() {
    interrupted = true;
    pollCheck.request();
  }

  /**
   * Has a poll fail, once what has arrived so far is taken. Halted fetchers try again after that.
   */
  public void report(Failure failure) {
    if (pendingFailure == null) {
      recordsBeforeFailure = fetchBuffer.records();
    }
    pendingFailure = failure;
    pollCheck.request();
  }

  public void resume() {
    fetchBuffer.fetchers().forEach(TopicFetcher::resume);
  }

  public void skipExpired(Callback<Done> done) {
    Gather.<TopicFetcher, ResolvedStart>all(
        fetchBuffer.fetchers(),
        (fetcher, resolved) ->
            session.call(
                new SkipMissing(fetcher.topic(), fetcher.consumedPosition().positions()), resolved),
        done.delegateFailure(
            resolvedStarts -> {
              resolvedStarts.forEach(this::skipTo);
              if (pendingFailure != null && pendingFailure.code().isSkippable()) {
                pendingFailure = null;
              }
              done.ok(Done.DONE);
            }));
  }

  Notice.Subscribe.@Nullable MemberToken memberToken() {
    return owner.memberToken();
  }

  ReadAhead readAhead() {
    return readAhead;
  }

  void halted(Failure failure) {
    owner.halted(this, failure);
  }

  void add(FetchedBatch fetchedBatch) {
    fetchBuffer.add(fetchedBatch);
    if (lingerTimer == null && fetchBuffer.records() > 0) {
      lingerTimer =
          loop.schedule(
              FIRST_POLL_LINGER,
              () -> {
                lingerOver = true;
                tryCompletePoll();
              });
    }
    pollCheck.request();
  }

  private void read(TopicName topic, TopicId id, ConsumedPosition from) {
    TopicFetcher fetcher = new TopicFetcher(session, streams, this, topic, id, from);
    fetchBuffer.replace(fetcher);
    fetcher.resume();
    pollCheck.request();
  }

  private void dropReadAhead() {
    for (TopicFetcher old : fetchBuffer.fetchers()) {
      fetchBuffer.replace(
          new TopicFetcher(session, streams, this, old.topic(), old.id(), old.consumedPosition()));
    }
    // The next poll waits for its batch, as a first one does. Or that too could be dropped unseen.
    onceCaughtUp = false;
    resumesAtPoll = poll == null;
    if (!resumesAtPoll) {
      resume();
    }
  }

  private void skipTo(ResolvedStart oldest) {
    TopicLayout layout = oldest.layout();
    ConsumedPosition now = fetchBuffer.consumedPosition(layout.id());
    if (now != null) {
      // Keys that are being revoked stay where their release may have committed them already.
      StepFunction floor = now.wanted().select(oldest.positions());
      read(layout.topic(), layout.id(), now.positions().raisedTo(floor), now.wanted());
    }
  }

  private void tryCompletePoll() {
    onceCaughtUp = onceCaughtUp || fetchBuffer.isCaughtUp();
    if (poll == null || recheckingFailure) {
      return;
    }
    long now = loop.nanoTime();
    fetchBuffer.take(0);
    lingerOver |= onceCaughtUp || fetchBuffer.records() >= poll.max() || pendingFailure != null;
    boolean hasRecords = fetchBuffer.records() > 0 && owner.mayHandOut();
    if (pendingFailure != null && (recordsBeforeFailure <= 0 || !hasRecords)) {
      fail(poll, pendingFailure);
    } else if ((lingerOver && hasRecords)
        || interrupted
        || (poll.hasWaited(now) && onceCaughtUp)
        || (owner.restartsAfterFailure()
            && poll.hasScannedLongEnough(now)
            && hasAdvancedInPoll())) {
      handOut(poll, hasRecords ? poll.max() : 0);
    } else if (poll.isOverdue(now)) {
      answer(poll, Result.failed(streams.explainSilence()));
    } else {
      deadlineTimer.fireBy(poll.nextDeadlineNanos(now));
    }
  }

  /** Since before this poll, a missing topic may have been made again, or expired keys released. */
  private void fail(PendingPoll waiting, Failure failure) {
    pendingFailure = null;
    if (!failureMayBeOutdated || !canPass(failure)) {
      resume();
      answer(waiting, Result.failed(failure));
      return;
    }
    recheckingFailure = true;
    Gather.<TopicFetcher, Done>all(
        fetchBuffer.fetchers(),
        TopicFetcher::recheck,
        result -> {
          recheckingFailure = false;
          failureMayBeOutdated = false;
          if (result instanceof Result.Failed<List<Done>>(var fresh) && canPass(fresh)) {
            pendingFailure = fresh;
            recordsBeforeFailure = 0;
          } else {
            resume();
          }
          pollCheck.request();
        });
  }

  private static boolean canPass(Failure failure) {
    return failure.code() == ErrorCode.NO_SUCH_TOPIC || failure.code().isSkippable();
  }

  /** A long history of other keys moves the cursor and brings no record, which is no failure. */
  private boolean hasAdvancedInPoll() {
    return positions().entrySet().stream()
        .anyMatch(
            topic ->
                topic
                    .getValue()
                    .exceeds(positionsAtPoll.getOrDefault(topic.getKey(), StepFunction.NONE)));
  }

  private void handOut(PendingPoll waiting, int max) {
    List<TopicFetcher> fetchers = fetchBuffer.fetchers();
    ConsumedPosition[] before = new ConsumedPosition[fetchers.size()];
    Arrays.setAll(before, i -> fetchers.get(i).consumedPosition());
    List<ReadRecord> records = fetchBuffer.take(max);
    recordsBeforeFailure -= records.size();
    answer(waiting, Result.ok(records));
    if (!waiting.isCancelled()) {
      interrupted = false;
    } else if (!records.isEmpty()) {
      for (int i = 0; i < before.length; i++) {
        read(fetchers.get(i).topic(), fetchers.get(i).id(), before[i]);
      }
    }
  }

  private void answer(PendingPoll waiting, Result<List<ReadRecord>> result) {
    poll = null;
    waiting.complete(result);
  }
}

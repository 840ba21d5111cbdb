package dev.keel.client.read;

import static java.util.Objects.requireNonNull;

import dev.keel.client.session.Session;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.Layout;
import dev.keel.protocol.topic.Origin;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.TopicRequest.Resolve;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Holds what has arrived until the application polls, and keeps the positions that lie just after
 * what it has been given. Nothing that merely waits here has moved any cursor.
 */
public final class Inbox {
  /** How long the first records wait for those of other ranges, so that a one-off read gets all. */
  private static final Duration GATHERING = Duration.ofMillis(250);

  /** A poll takes no further delivery once it has this much, so its answer has a bounded size. */
  private static final int POLL_BYTES = 4 << 20;

  /** A reader that is given records this old, with more waiting behind them, is lagging. */
  private static final Duration LAGGING = Duration.ofSeconds(2);

  /** A reader, or a member of a group. */
  public interface Owner {
    Owner NONE = new Owner() {};

    default Notice.Subscribe.@Nullable Pass pass() {
      return null;
    }

    /** A feed has stopped. Unless the owner can mend that, the application must be told. */
    default void halted(Inbox inbox, Failure failure) {
      inbox.report(failure);
    }
  }

  /** One topic: how far the application has got, and which of those keys are still being read. */
  private static final class Bookmark {
    final Feed feed;
    final KeySet wanted;
    Steps positions;

    Bookmark(Feed feed, KeySet wanted, Steps positions) {
      this.feed = feed;
      this.wanted = wanted;
      this.positions = positions;
    }
  }

  private final Session session;
  private final Streams streams;
  private final Owner owner;
  private final Deferred reviewing;
  private final Map<TopicId, Bookmark> bookmarks = new LinkedHashMap<>();
  private final Deque<Parcel> parcels = new ArrayDeque<>();
  private final Map<TopicId, Steps> handedOut = new HashMap<>();
  private long waitingRecords;
  private @Nullable Poll poll;
  private @Nullable Failure problem;
  private @Nullable Timer gathering;
  private boolean gathered;
  private boolean onceCaughtUp;
  private boolean interrupted;
  private boolean closed;

  public Inbox(Session session, Streams streams, Owner owner) {
    this.session = session;
    this.streams = streams;
    this.owner = owner;
    this.reviewing = new Deferred(session.loop(), this::review);
  }

  /**
   * Starts a topic afresh at {@code positions}, and reads those of its keys that are {@code
   * wanted}.
   */
  public void read(TopicName topic, TopicId id, Steps positions, KeySet wanted) {
    Feed feed = new Feed(session, streams, this, topic, id, wanted.select(positions));
    Bookmark old = bookmarks.put(id, new Bookmark(feed, wanted, positions));
    if (old != null) {
      drop(old.feed);
    }
    feed.resume();
    reviewing.request();
  }

  /** Forgets every topic. */
  public void clear() {
    bookmarks.values().forEach(bookmark -> drop(bookmark.feed));
    bookmarks.clear();
    handedOut.clear();
  }

  public void close() {
    closed = true;
    clear();
    report(Session.CLOSED);
  }

  public Map<TopicId, Steps> positions() {
    Map<TopicId, Steps> positions = new LinkedHashMap<>();
    bookmarks.forEach((id, bookmark) -> positions.put(id, bookmark.positions));
    return Collections.unmodifiableMap(positions);
  }

  /** The positions as of the last record given out. Only these have to be committed. */
  public Steps handedOut(TopicId id) {
    return handedOut.getOrDefault(id, Steps.NONE);
  }

  /** The topic in which the reader is lagging, judging by the records that it has just taken. */
  public Optional<TopicName> laggingIn(List<ReadRecord> taken) {
    boolean lagging =
        waitingRecords > 0
            && !taken.isEmpty()
            && session.loop().wallMillis() - taken.getLast().timestampMillis() > LAGGING.toMillis();
    return lagging ? Optional.of(new TopicName(taken.getLast().topic())) : Optional.empty();
  }

  public void poll(int max, Duration wait, Callback<List<ReadRecord>> done) {
    if (closed) {
      done.fail(Session.CLOSED);
    } else if (poll != null) {
      done.refuse(ErrorCode.CONFLICT, "Wait for one poll to complete before making the next.");
    } else {
      poll = new Poll(max, done);
      poll.start(session.loop(), wait, this::review);
      reviewing.request();
    }
  }

  /** Has the waiting poll, or else the next, return without waiting for records. */
  public void interrupt() {
    interrupted = true;
    reviewing.request();
  }

  /** Has a poll fail, once what has arrived is taken. Halted feeds try again after that. */
  public void report(Failure failure) {
    problem = failure;
    reviewing.request();
  }

  public void resume() {
    bookmarks.values().forEach(bookmark -> bookmark.feed.resume());
  }

  public void skipExpired(Callback<Done> done) {
    Gather.<Bookmark, Origin>all(
        List.copyOf(bookmarks.values()),
        (bookmark, resolved) ->
            session.call(new Resolve(bookmark.feed.topic(), Start.EARLIEST), resolved),
        done.after(
            origins -> {
              for (Origin oldest : origins) {
                Layout layout = oldest.layout();
                Bookmark now = bookmarks.get(layout.id());
                if (now != null) {
                  read(
                      layout.topic(),
                      layout.id(),
                      now.positions.raisedTo(oldest.positions()),
                      now.wanted);
                }
              }
              if (problem != null && problem.code() == ErrorCode.CURSOR_EXPIRED) {
                problem = null;
              }
              done.ok(Done.DONE);
            }));
  }

  Notice.Subscribe.@Nullable Pass pass() {
    return owner.pass();
  }

  void halted(Failure failure) {
    owner.halted(this, failure);
  }

  void add(Parcel parcel) {
    parcels.add(parcel);
    waitingRecords += parcel.remaining();
    if (gathering == null && waitingRecords > 0) {
      gathering =
          session
              .loop()
              .schedule(
                  GATHERING,
                  () -> {
                    gathered = true;
                    review();
                  });
    }
    reviewing.request();
  }

  private void drop(Feed feed) {
    feed.close();
    parcels.removeIf(parcel -> parcel.feed().equals(feed));
    waitingRecords = parcels.stream().mapToLong(Parcel::remaining).sum();
  }

  private void review() {
    onceCaughtUp =
        onceCaughtUp
            || bookmarks.values().stream().allMatch(bookmark -> bookmark.feed.isCaughtUp());
    if (poll == null) {
      return;
    }
    take(0);
    gathered |= onceCaughtUp || waitingRecords >= poll.max() || problem != null;
    if (waitingRecords > 0 && gathered) {
      answer(poll, Result.ok(take(poll.max())));
    } else if (problem != null) {
      Failure failure = problem;
      problem = null;
      resume();
      answer(poll, Result.failed(failure));
    } else if (interrupted || (poll.hasWaited() && onceCaughtUp)) {
      answer(poll, Result.ok(take(poll.max())));
    } else if (poll.isOverdue()) {
      answer(poll, Result.failed(Inflow.CUT_OFF));
    }
  }

  private void answer(Poll waiting, Result<List<ReadRecord>> result) {
    poll = null;
    interrupted = false;
    waiting.complete(result);
  }

  /** Takes up to {@code max} records, and passes over the deliveries that hold none. */
  private List<ReadRecord> take(int max) {
    List<ReadRecord> records = new ArrayList<>();
    long bytes = 0;
    while (!parcels.isEmpty()
        && bytes < POLL_BYTES
        && (records.size() < max || parcels.getFirst().remaining() == 0)) {
      Parcel parcel = parcels.getFirst();
      int count = Math.min(parcel.remaining(), max - records.size());
      for (int i = 0; i < count; i++) {
        records.add(parcel.take());
      }
      Steps reached = parcel.reached();
      Bookmark bookmark = requireNonNull(bookmarks.get(parcel.feed().id()));
      bookmark.positions = bookmark.positions.max(reached);
      if (count > 0) {
        bytes += parcel.weight();
        handedOut.merge(parcel.feed().id(), reached, Steps::max);
      }
      if (parcel.remaining() == 0) {
        parcels.removeFirst().release();
      }
    }
    waitingRecords -= records.size();
    return records;
  }
}

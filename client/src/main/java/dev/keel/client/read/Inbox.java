package dev.keel.client.read;

import dev.keel.client.session.Recipient;
import dev.keel.client.session.Session;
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
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.Layout;
import dev.keel.protocol.topic.Origin;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.TopicRequest.Resolve;
import dev.keel.runtime.Alarm;
import dev.keel.runtime.Deferred;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where feeds and polls meet. It decides when a poll is answered, and with what. */
public final class Inbox {
  /** How long the first records wait for those of other ranges, so that a one-off read gets all. */
  private static final Duration GATHERING = Duration.ofMillis(250);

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

  private final Session session;
  private final Loop loop;
  private final Streams streams;
  private final Owner owner;
  private final Deferred reviewing;
  private final Alarm alarm;
  private final Backlog backlog = new Backlog();
  private @Nullable Poll poll;
  private @Nullable Failure problem;
  private long recordsBeforeProblem;
  private @Nullable Timer gathering;
  private boolean gathered;
  private boolean onceCaughtUp;
  private boolean interrupted;
  private boolean closed;

  public Inbox(Session session, Streams streams, Owner owner) {
    this.session = session;
    this.loop = session.loop();
    this.streams = streams;
    this.owner = owner;
    this.reviewing = new Deferred(loop, this::review);
    this.alarm = new Alarm(loop, this::review);
  }

  /**
   * Starts a topic afresh at {@code positions}, and reads those of its keys that are {@code
   * wanted}.
   */
  public void read(TopicName topic, TopicId id, Steps positions, KeySet wanted) {
    read(topic, id, new Bookmark(wanted, positions, handedOut(id)));
  }

  /** Forgets every topic, and any trouble with them. */
  public void clear() {
    backlog.clear();
    problem = null;
  }

  public void close() {
    closed = true;
    alarm.cancel();
    clear();
    if (poll != null) {
      answer(poll, Result.failed(Session.CLOSED));
    }
  }

  public Map<TopicId, Steps> positions() {
    return backlog.positions();
  }

  /** Whether a cursor could have been given out here, since the last {@link #clear}. */
  public boolean hasReached(Cursor cursor) {
    for (Map.Entry<TopicId, Steps> topic : cursor.positions().entrySet()) {
      if (!backlog.hasReached(topic.getKey(), topic.getValue())) {
        return false;
      }
    }
    return true;
  }

  /** The positions as of the last record given out. Only these have to be committed. */
  public Steps handedOut(TopicId id) {
    Bookmark bookmark = backlog.bookmark(id);
    return bookmark == null ? Steps.NONE : bookmark.handedOut();
  }

  /** The topic in which the reader is lagging, judging by the records that it has just taken. */
  public Optional<TopicName> laggingIn(List<ReadRecord> taken) {
    boolean lagging =
        backlog.records() > 0
            && !taken.isEmpty()
            && loop.wallMillis() - taken.getLast().timestampMillis() > LAGGING.toMillis();
    return lagging ? Optional.of(new TopicName(taken.getLast().topic())) : Optional.empty();
  }

  /** If the answer turns out to be abandoned, its records are read again for the next poll. */
  public void poll(int max, Duration wait, Recipient<List<ReadRecord>> done) {
    if (poll != null && poll.isAbandoned()) {
      answer(poll, Result.failed(Session.CLOSED));
    }
    if (closed) {
      done.fail(Session.CLOSED);
    } else if (poll != null) {
      done.refuse(ErrorCode.CONFLICT, "Wait for one poll to complete before making the next.");
    } else {
      poll = new Poll(max, loop.nanoTime(), wait, done);
      reviewing.request();
    }
  }

  /** Has the waiting poll, or else the next, return without waiting for records. */
  public void interrupt() {
    interrupted = true;
    reviewing.request();
  }

  /** Has a poll fail, once what has arrived so far is taken. Halted feeds try again after that. */
  public void report(Failure failure) {
    if (problem == null) {
      recordsBeforeProblem = backlog.records();
    }
    problem = failure;
    reviewing.request();
  }

  public void resume() {
    backlog.feeds().forEach(Feed::resume);
  }

  public void skipExpired(Callback<Done> done) {
    Gather.<Feed, Origin>all(
        backlog.feeds(),
        (feed, resolved) -> session.call(new Resolve(feed.topic(), Start.EARLIEST), resolved),
        done.after(
            origins -> {
              origins.forEach(this::skipTo);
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

  void reviewSoon() {
    reviewing.request();
  }

  void add(Parcel parcel) {
    backlog.add(parcel);
    if (gathering == null && backlog.records() > 0) {
      gathering =
          loop.schedule(
              GATHERING,
              () -> {
                gathered = true;
                review();
              });
    }
    reviewing.request();
  }

  private void read(TopicName topic, TopicId id, Bookmark from) {
    Feed feed = new Feed(session, streams, this, topic, id, from);
    backlog.replace(feed);
    feed.resume();
    reviewing.request();
  }

  private void skipTo(Origin oldest) {
    Layout layout = oldest.layout();
    Bookmark now = backlog.bookmark(layout.id());
    if (now != null) {
      read(layout.topic(), layout.id(), now.positions().raisedTo(oldest.positions()), now.wanted());
    }
  }

  private void review() {
    onceCaughtUp = onceCaughtUp || backlog.isCaughtUp();
    if (poll == null) {
      return;
    }
    long now = loop.nanoTime();
    backlog.take(0);
    gathered |= onceCaughtUp || backlog.records() >= poll.max() || problem != null;
    if (problem != null && (recordsBeforeProblem <= 0 || backlog.records() == 0)) {
      Failure failure = problem;
      problem = null;
      resume();
      answer(poll, Result.failed(failure));
    } else if ((gathered && backlog.records() > 0)
        || interrupted
        || (poll.hasWaited(now) && onceCaughtUp)) {
      handOut(poll);
    } else if (poll.isOverdue(now)) {
      answer(poll, Result.failed(Inflow.CUT_OFF));
    } else {
      alarm.ringBy(poll.nextDeadlineNanos(now));
    }
  }

  private void handOut(Poll waiting) {
    List<Feed> feeds = backlog.feeds();
    Bookmark[] before = new Bookmark[feeds.size()];
    Arrays.setAll(before, i -> feeds.get(i).bookmark());
    List<ReadRecord> records = backlog.take(waiting.max());
    recordsBeforeProblem -= records.size();
    answer(waiting, Result.ok(records));
    if (!waiting.isAbandoned()) {
      interrupted = false;
    } else if (!records.isEmpty()) {
      for (int i = 0; i < before.length; i++) {
        read(feeds.get(i).topic(), feeds.get(i).id(), before[i]);
      }
    }
  }

  private void answer(Poll waiting, Result<List<ReadRecord>> result) {
    poll = null;
    waiting.complete(result);
  }
}

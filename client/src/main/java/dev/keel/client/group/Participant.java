package dev.keel.client.group;

import static java.util.Objects.requireNonNull;

import dev.keel.client.read.Inbox;
import dev.keel.client.read.ReadRecord;
import dev.keel.client.read.Streams;
import dev.keel.client.session.Recipient;
import dev.keel.client.session.Session;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest.Join;
import dev.keel.protocol.wire.GroupRequest.ReportLag;
import dev.keel.protocol.wire.Notice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's side of the loop. It goes through one {@link Stay} in the group after another: when
 * it loses its place, it drops all that it had not committed and joins as a new member.
 */
final class Participant implements Session.Part, Inbox.Owner {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Session session;
  private final Heartbeats heartbeats;
  private final Inbox inbox;
  private final List<Callback<Done>> awaitingLeave = new ArrayList<>();
  private Join join;
  private @Nullable Stay stay;
  private boolean restarted;
  private boolean reportedLag;
  private boolean joiningOrLeaving;
  private boolean closed;

  Participant(Session session, Streams streams, Heartbeats heartbeats, Join join) {
    this.session = session;
    this.heartbeats = heartbeats;
    this.inbox = new Inbox(session, streams, this);
    this.join = join;
  }

  void join(Callback<Done> done) {
    joiningOrLeaving = true;
    session.call(
        join,
        result -> {
          joiningOrLeaving = false;
          if (result instanceof Result.Ok<Assignment>(var assignment)) {
            stay = new Stay(session, heartbeats, inbox, join.group(), assignment, this::lostPlace);
            session.add(this);
            stay.begin();
          }
          if (closed) {
            finish(Callback.ignore());
          }
          done.complete(result.map(assignment -> Done.DONE));
        });
  }

  Optional<Assignment> assignment() {
    return Optional.ofNullable(stay).map(Stay::assignment);
  }

  void poll(int max, Duration wait, Recipient<Delivery> done) {
    inbox.poll(
        max,
        wait,
        new Recipient<>() {
          @Override
          public void complete(Result<List<ReadRecord>> result) {
            if (result instanceof Result.Ok<List<ReadRecord>>(var records)) {
              done.ok(deliveryOf(records));
              restarted &= done.isAbandoned();
              inbox.laggingIn(records).ifPresent(Participant.this::reportLag);
            } else {
              done.complete(result.map(Participant.this::deliveryOf));
            }
          }

          @Override
          public boolean isAbandoned() {
            return done.isAbandoned();
          }
        });
  }

  void commit(Cursor cursor, Callback<Done> done) {
    if (closed) {
      done.fail(Session.CLOSED);
    } else if (stay == null) {
      Commits.failAsLost(session, join.group(), cursor, done);
    } else {
      stay.commits().commit(cursor, done);
    }
  }

  void skipExpired(Callback<Done> done) {
    inbox.skipExpired(done);
  }

  @Override
  public Notice.Subscribe.Pass pass() {
    Stay current = requireNonNull(stay, "Only a member reads.");
    return new Notice.Subscribe.Pass(current.seat(), current.token());
  }

  @Override
  public void halted(Inbox from, Failure failure) {
    Stay current = requireNonNull(stay, "Only a member reads.");
    switch (failure.code()) {
      case STALE_TERM, STALE_GENERATION, UNKNOWN_MEMBER -> current.sync();
      case INVALID_CURSOR -> current.recheckTopics(); // The topic was made again.
      default -> inbox.report(failure);
    }
  }

  @Override
  public void finish(Callback<Done> done) {
    awaitingLeave.add(done);
    Stay last = stay;
    stop();
    if (last != null) {
      joiningOrLeaving = true;
      last.leave(this::left);
    } else if (!joiningOrLeaving) {
      left(Result.ok(Done.DONE));
    }
  }

  @Override
  public void abort() {
    stop();
    session.remove(this);
  }

  private Delivery deliveryOf(List<ReadRecord> records) {
    if (stay == null) {
      Seat nobody = new Seat(join.group(), new MemberId(Generation.NONE, join.nonce()));
      Cursor nowhere = new Cursor(Map.of(), Cursor.Issuer.of(nobody, Generation.NONE));
      return new Delivery(records, nowhere, false, restarted);
    }
    return new Delivery(
        records, new Cursor(inbox.positions(), stay.issuer()), stay.isOwedACommit(), restarted);
  }

  private void left(Result<Done> result) {
    joiningOrLeaving = false;
    session.remove(this);
    List<Callback<Done>> waiting = List.copyOf(awaitingLeave);
    awaitingLeave.clear();
    waiting.forEach(done -> done.complete(result));
  }

  private void reportLag(TopicName topic) {
    if (!reportedLag) {
      reportedLag = true;
      session.call(
          new ReportLag(join.group(), topic),
          result -> session.loop().schedule(PAUSE, () -> reportedLag = false));
    }
  }

  private void stop() {
    closed = true;
    if (stay != null) {
      stay.end();
      stay = null;
    }
    inbox.close();
  }

  private void lostPlace() {
    requireNonNull(stay).leave(Callback.ignore());
    stay = null;
    restarted = true;
    inbox.clear();
    inbox.interrupt();
    join = new Join(join.group(), session.loop().random().nextLong(), join.topics(), join.start());
    rejoin();
  }

  private void rejoin() {
    if (!closed) {
      join(
          Callback.of(
              joined -> {},
              failure -> {
                if (!failure.isTransient()) {
                  inbox.report(failure);
                }
                session.loop().schedule(PAUSE, this::rejoin);
              }));
    }
  }
}

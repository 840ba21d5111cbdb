package dev.keel.client.internal.group;

import static java.util.Objects.requireNonNull;

import dev.keel.client.Delivery;
import dev.keel.client.ReadRecord;
import dev.keel.client.internal.read.PollDispatcher;
import dev.keel.client.internal.read.RecordStreams;
import dev.keel.client.internal.session.CancellableCallback;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.GroupRequest.Join;
import dev.keel.protocol.wire.GroupRequest.ReportLag;
import dev.keel.protocol.wire.Notice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A group consumer's state on the client's loop. It holds one {@link MemberSession} at a time: when
 * that session expires, it drops all uncommitted records and rejoins as a new member. It also
 * leaves when the application stops polling, and then rejoins at the next poll.
 */
final class ConsumerMembership implements ClientSession.Resource, PollDispatcher.Owner {
  private static final Duration BACKOFF = Duration.ofSeconds(1);

  private final ClientSession session;
  private final Heartbeats heartbeats;
  private final PollDispatcher dispatcher;
  private final List<Callback<Done>> awaitingLeave = new ArrayList<>();

  /** The ended sessions whose members may still be in the group. */
  private final Map<MemberId, MemberSession> leaving = new HashMap<>();

  private final long maxPollIntervalNanos;
  private Join join;
  private @Nullable MemberSession memberSession;
  private @Nullable Cursor lastCursor;
  private long lastPollNanos;
  private boolean restarted;
  private boolean rejoinAtNextPoll;
  private boolean reportedLag;
  private boolean joiningOrLeaving;
  private boolean closed;

  ConsumerMembership(
      ClientSession session,
      RecordStreams streams,
      Heartbeats heartbeats,
      Join join,
      Duration maxPollInterval) {
    this.session = session;
    this.heartbeats = heartbeats;
    this.dispatcher = new PollDispatcher(session, streams, this);
    this.join = join;
    this.maxPollIntervalNanos = maxPollInterval.toNanos();
  }

  void join(Callback<Done> done) {
    joiningOrLeaving = true;
    long sentNanos = session.loop().nanoTime();
    JoinOperation.run(
        session,
        join,
        result -> {
          joiningOrLeaving = false;
          if (result instanceof Result.Ok<Assignment>(var assignment)) {
            dispatcher.clear(); // An earlier attempt may have left its failure.
            memberSession =
                new MemberSession(
                    session,
                    heartbeats,
                    dispatcher,
                    join.group(),
                    assignment,
                    this::onSessionLost,
                    this::checkPollInterval);
            session.add(this);
            lastPollNanos = session.loop().nanoTime();
            memberSession.begin(sentNanos);
          }
          if (closed) {
            finish(Callback.ignore());
          }
          done.complete(result.map(assignment -> Done.DONE));
        });
  }

  Optional<Assignment> assignment() {
    return Optional.ofNullable(memberSession).map(MemberSession::assignment);
  }

  boolean isCurrent(DecodedCursor cursor) {
    return memberSession != null
        && cursor.issuer() != null
        && cursor.issuer().member().equals(memberSession.memberRef().member());
  }

  /** Restarts the poll interval, for an application that is working through what it has polled. */
  void noteProgress() {
    lastPollNanos = session.loop().nanoTime();
  }

  @Override
  public boolean mayHandOut() {
    return memberSession != null && memberSession.isConfirmed();
  }

  void poll(int max, Duration wait, CancellableCallback<Delivery> done) {
    if (rejoinAtNextPoll) {
      rejoinAtNextPoll = false;
      rejoin();
    }
    if (memberSession != null) {
      memberSession.notePoll();
    }
    dispatcher.poll(
        max,
        wait,
        new CancellableCallback<>() {
          @Override
          public void complete(Result<List<ReadRecord>> result) {
            lastPollNanos = session.loop().nanoTime();
            if (result instanceof Result.Ok<List<ReadRecord>>(var records)) {
              Delivery delivery = deliveryOf(records);
              lastCursor = delivery.cursor();
              done.ok(delivery);
              restarted &= done.isCancelled();
              dispatcher.laggingIn(records).ifPresent(ConsumerMembership.this::reportLag);
            } else {
              done.complete(result.map(ConsumerMembership.this::deliveryOf));
            }
          }

          @Override
          public boolean isCancelled() {
            return done.isCancelled();
          }
        });
  }

  void commit(DecodedCursor cursor, Duration retryTimeout, Callback<Done> done) {
    MemberSession ended = cursor.issuer() == null ? null : leaving.get(cursor.issuer().member());
    if (closed) {
      done.fail(ClientSession.CLOSED);
    } else if (ended != null) {
      ended.commits().failAfterLeaving(cursor, done);
    } else if (memberSession == null) {
      MemberCommits.failAsUnknownMember(session, join.group(), cursor, done);
    } else {
      memberSession.commits().commit(cursor, retryTimeout, done);
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal cursor may still be on its way to the caller.
  boolean takeBack(Cursor latest, Map<TopicId, StepFunction> firsts) {
    if (latest != lastCursor || !isCurrent(DecodedCursor.of(latest))) {
      return false;
    }
    dispatcher.rewind(firsts);
    requireNonNull(memberSession).commits().releaseIfDue();
    return true;
  }

  void skipExpired(Callback<Done> done) {
    dispatcher.skipExpired(done);
  }

  @Override
  public Notice.Subscribe.MemberToken memberToken() {
    MemberSession current = requireNonNull(memberSession, "Only a member reads.");
    return new Notice.Subscribe.MemberToken(current.memberRef(), current.token());
  }

  @Override
  public void halted(PollDispatcher from, Failure failure) {
    MemberSession current = requireNonNull(memberSession, "Only a member reads.");
    switch (failure.code()) {
      case STALE_TERM, STALE_GENERATION, UNKNOWN_MEMBER -> current.sync();
      case INVALID_CURSOR -> current.recheckTopics(); // The topic was recreated.
      default -> dispatcher.report(failure);
    }
  }

  @Override
  public void finish(Callback<Done> done) {
    awaitingLeave.add(done);
    MemberSession last = memberSession;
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

  @Override
  public void restored() {
    if (memberSession != null) {
      memberSession.end();
      onSessionLost();
    }
  }

  private Delivery deliveryOf(List<ReadRecord> records) {
    if (memberSession == null) {
      MemberRef noMember = new MemberRef(join.group(), new MemberId(Generation.NONE, join.nonce()));
      DecodedCursor emptyCursor =
          new DecodedCursor(Map.of(), DecodedCursor.Issuer.of(noMember, Generation.NONE));
      return new Delivery(records, emptyCursor, false, restarted);
    }
    return new Delivery(
        records,
        new DecodedCursor(dispatcher.positions(), memberSession.issuer()),
        memberSession.mustCommitToRelease(),
        restarted);
  }

  private void left(Result<Done> result) {
    joiningOrLeaving = false;
    session.remove(this);
    List<Callback<Done>> waiting = List.copyOf(awaitingLeave);
    awaitingLeave.clear();
    waiting.forEach(done -> done.complete(result));
  }

  void reportLag(TopicName topic) {
    if (!reportedLag) {
      reportedLag = true;
      session.call(
          new ReportLag(join.group(), topic),
          result -> session.loop().schedule(BACKOFF, () -> reportedLag = false));
    }
  }

  private void stop() {
    closed = true;
    if (memberSession != null) {
      memberSession.end();
      memberSession = null;
    }
    dispatcher.close();
  }

  /** Runs with the client's heartbeats, so that no member needs a timer of its own. */
  private void checkPollInterval() {
    long now = session.loop().nanoTime();
    if (dispatcher.isPolled()) {
      lastPollNanos = now;
    } else if (now - lastPollNanos >= maxPollIntervalNanos) {
      requireNonNull(memberSession).end();
      dropSession();
      rejoinAtNextPoll = true;
    }
  }

  private void onSessionLost() {
    dropSession();
    rejoin();
  }

  private void dropSession() {
    leave(requireNonNull(memberSession));
    memberSession = null;
    restarted = true;
    dispatcher.clear();
    dispatcher.interrupt();
    join = join.repeated(session.loop().random().nextLong());
  }

  private void leave(MemberSession ended) {
    MemberId member = ended.memberRef().member();
    leaving.put(member, ended);
    ended.leave(
        Callback.of(
            left -> leaving.remove(member),
            failure -> {
              if (!closed && failure.isTransient()) {
                session.loop().schedule(BACKOFF, () -> leave(ended));
              }
            }));
  }

  private void rejoin() {
    if (!closed) {
      join(
          Callback.of(
              joined -> {},
              failure -> {
                if (!failure.isTransient()) {
                  dispatcher.report(failure);
                }
                session.loop().schedule(BACKOFF, this::rejoin);
              }));
    }
  }
}

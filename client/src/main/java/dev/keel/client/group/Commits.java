package dev.keel.client.group;

import dev.keel.client.read.Inbox;
import dev.keel.client.session.Session;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Coverage;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.group.Token;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.GroupRequest.CheckCoverage;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.protocol.wire.VnodeRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One member's commits and releases. It gives up keys only by its own release, and only once their
 * records are committed. So it has held throughout whatever it has not committed, and may answer a
 * stale token by getting the current one and trying again.
 */
final class Commits {
  private static final Failure FORGED =
      Failure.refused(
          ErrorCode.INVALID_CURSOR,
          "The cursor lies beyond what this consumer has handed out: pass one exactly as Keel gave it.");
  private static final String FOREIGN = "The cursor was given to another consumer";
  private static final Duration LIMIT = Duration.ofSeconds(30);

  private final Session session;
  private final Inbox inbox;
  private final Seat seat;
  private final Syncing syncing;
  private final Stay stay;
  private final Map<TopicId, Steps> committed = new HashMap<>();
  private boolean releasing;

  Commits(Session session, Inbox inbox, Syncing syncing, Stay stay) {
    this.session = session;
    this.inbox = inbox;
    this.seat = stay.seat();
    this.syncing = syncing;
    this.stay = stay;
  }

  /** Whether keys that are being revoked have records that were given out and not committed. */
  boolean isOwed() {
    for (Assignment.Share share : stay.assignment().shares()) {
      KeySet revoking = share.holding().revoking();
      if (!revoking.isEmpty()
          && revoking
              .select(inbox.handedOut(share.topic()))
              .exceeds(committed.getOrDefault(share.topic(), Steps.NONE).max(share.committed()))) {
        return true;
      }
    }
    return false;
  }

  void commit(Cursor cursor, Callback<Done> done) {
    Callback<Cursor.Issuer> checked =
        done.after(
            issuer -> {
              if (seat.member().joined().isAfter(issuer.generation())) {
                failAsLost(session, seat.group(), cursor, done);
              } else if (!issuer.member().equals(seat.member())) {
                checkCoverage(
                    session,
                    seat.group(),
                    cursor,
                    coverage -> done.fail(coverage.explain(ErrorCode.INVALID_CURSOR, FOREIGN)));
              } else if (!inbox.hasReached(cursor)) {
                done.fail(FORGED);
              } else {
                attempt(cursor, session.loop().nanoTime() + LIMIT.toNanos(), Outcome.REFUSED, done);
              }
            });
    checked.complete(cursor.issuerIn(seat.group(), stay.issuer().generation()));
  }

  /** Only the coordinator can say whether this is the resend of a commit that took effect. */
  static void failAsLost(Session session, GroupName group, Cursor cursor, Callback<Done> done) {
    checkCoverage(session, group, cursor, coverage -> done.fail(coverage.unknownMember()));
  }

  /** Gives up the keys that are being revoked, unless a commit is owed first. */
  void releaseIfDue() {
    if (!syncing.isStopped() && !releasing && stay.isRevoking() && !isOwed()) {
      releasing = true;
      session.call(
          new Commit(seat.group(), seat.member(), token(), cursorOfRevoked(), true),
          result ->
              syncing.then(
                  () -> {
                    releasing = false;
                    releaseIfDue();
                  }));
    }
  }

  /**
   * A cursor also moves where there are no records to hand out. The release commits that stretch,
   * so that the coordinator finds every cursor given out so far to be covered.
   */
  private Cursor cursorOfRevoked() {
    Map<TopicId, Steps> reached = inbox.positions();
    Map<TopicId, Steps> positions = new LinkedHashMap<>();
    for (Assignment.Share share : stay.assignment().shares()) {
      KeySet revoking = share.holding().revoking();
      if (!revoking.isEmpty()) {
        positions.put(
            share.topic(), revoking.select(reached.getOrDefault(share.topic(), Steps.NONE)));
      }
    }
    return new Cursor(positions, stay.issuer());
  }

  private static void checkCoverage(
      Session session, GroupName group, Cursor cursor, Consumer<Coverage> next) {
    session.call(
        new CheckCoverage(group, cursor),
        Callback.of(
            answer -> next.accept(answer.coverage()),
            unanswered -> next.accept(Coverage.UNCERTAIN)));
  }

  private void attempt(Cursor cursor, long deadlineNanos, Outcome soFar, Callback<Done> done) {
    if (syncing.isStopped()) {
      if (soFar == Outcome.REFUSED) {
        failAsLost(session, seat.group(), cursor, done);
      } else {
        done.fail(Coverage.UNCERTAIN.unknownMember());
      }
      return;
    }
    Wording wording = new Wording(cursor);
    session.callAfresh(
        stay.vnode(),
        wording,
        Callback.of(
            ok -> {
              cursor
                  .positions()
                  .forEach((topic, positions) -> committed.merge(topic, positions, Steps::max));
              stay.accepted(wording.token);
              done.ok(ok);
              releaseIfDue();
            },
            failure -> {
              Outcome outcome = failure.isRefusal() ? soFar : Outcome.UNKNOWN;
              Runnable again = () -> attempt(cursor, deadlineNanos, outcome, done);
              if (failure.code() == ErrorCode.NOT_OWNER
                  || session.loop().nanoTime() - deadlineNanos >= 0) {
                done.fail(failure.withOutcome(outcome));
              } else if (token().isAfter(wording.token)) {
                again.run();
              } else {
                syncing.then(again);
              }
            }));
  }

  private Token token() {
    return stay.token();
  }

  /** A commit that has waited for a new coordinator goes to it under the new term. */
  private final class Wording implements Supplier<VnodeRequest<Done>> {
    final Cursor cursor;
    Token token = token();

    Wording(Cursor cursor) {
      this.cursor = cursor;
    }

    @Override
    public Commit get() {
      token = token();
      return new Commit(seat.group(), seat.member(), token, cursor, false);
    }
  }
}

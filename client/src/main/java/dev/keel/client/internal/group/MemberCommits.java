package dev.keel.client.internal.group;

import static java.util.Objects.requireNonNull;

import dev.keel.client.internal.read.PollDispatcher;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Coverage;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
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
 * Sends one member's commits, and releases its revoked keys. The member loses keys only by its own
 * release, after their records are committed. So it has owned every uncommitted record's key
 * throughout, and may retry a commit under a newer token.
 */
final class MemberCommits {
  private static final Failure BEYOND_DELIVERED =
      Failure.refused(
          ErrorCode.INVALID_CURSOR,
          "The cursor lies beyond what this consumer has handed out: pass one exactly as Keel gave it.");
  private static final String OTHER_MEMBER = "The cursor was given to another consumer";

  private final ClientSession session;
  private final PollDispatcher dispatcher;
  private final MemberRef memberRef;
  private final AssignmentSync assignmentSync;
  private final MemberSession memberSession;
  private final Map<TopicId, StepFunction> committed = new HashMap<>();
  private boolean releasing;

  MemberCommits(
      ClientSession session,
      PollDispatcher dispatcher,
      AssignmentSync assignmentSync,
      MemberSession memberSession) {
    this.session = session;
    this.dispatcher = dispatcher;
    this.memberRef = memberSession.memberRef();
    this.assignmentSync = assignmentSync;
    this.memberSession = memberSession;
  }

  /** Whether keys that are being revoked have records that were delivered and not committed. */
  boolean hasUncommittedRevokedRecords() {
    for (Assignment.TopicAssignment share : memberSession.assignment().topics()) {
      KeySet revoking = share.ownedKeys().revoking();
      if (!revoking.isEmpty()
          && revoking
              .select(dispatcher.handedOut(share.topic()))
              .exceeds(
                  committed
                      .getOrDefault(share.topic(), StepFunction.NONE)
                      .max(share.committed()))) {
        return true;
      }
    }
    return false;
  }

  void commit(DecodedCursor cursor, Duration retryTimeout, Callback<Done> done) {
    Callback<DecodedCursor.Issuer> checked =
        done.delegateFailure(
            issuer -> {
              if (memberRef.member().joined().isAfter(issuer.generation())) {
                failAsUnknownMember(session, memberRef.group(), cursor, done);
              } else if (!issuer.member().equals(memberRef.member())) {
                checkCoverage(
                    session,
                    memberRef.group(),
                    cursor,
                    coverage ->
                        done.fail(coverage.toFailure(ErrorCode.INVALID_CURSOR, OTHER_MEMBER)));
              } else if (!dispatcher.hasReached(cursor)) {
                done.fail(BEYOND_DELIVERED);
              } else {
                attempt(
                    cursor,
                    session.loop().nanoTime() + retryTimeout.toNanos(),
                    Outcome.REFUSED,
                    done);
              }
            });
    checked.complete(cursor.issuerIn(memberRef.group(), memberSession.issuer().generation()));
  }

  /** Only the coordinator can say whether this is the resend of a commit that took effect. */
  static void failAsUnknownMember(
      ClientSession session, GroupName group, DecodedCursor cursor, Callback<Done> done) {
    checkCoverage(session, group, cursor, coverage -> done.fail(coverage.unknownMember()));
  }

  /**
   * For a session that this client has ended. An earlier copy of the commit may take effect until
   * the coordinator has removed the member, so only then can it be refused.
   */
  void failAfterLeaving(DecodedCursor cursor, Callback<Done> done) {
    memberSession.leave(
        Callback.of(
            left -> failAsUnknownMember(session, memberRef.group(), cursor, done),
            unanswered -> done.fail(Coverage.UNCERTAIN.unknownMember())));
  }

  /** Releases the revoked keys, unless their records must be committed first. */
  void releaseIfDue() {
    if (!assignmentSync.isStopped()
        && !releasing
        && memberSession.isRevoking()
        && !hasUncommittedRevokedRecords()) {
      releasing = true;
      session.call(
          commitOf(cursorOfRevoked(), token(), true),
          result ->
              assignmentSync.afterNextSync(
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
  private DecodedCursor cursorOfRevoked() {
    Map<TopicId, StepFunction> reached = dispatcher.positions();
    Map<TopicId, StepFunction> positions = new LinkedHashMap<>();
    for (Assignment.TopicAssignment share : memberSession.assignment().topics()) {
      KeySet revoking = share.ownedKeys().revoking();
      if (!revoking.isEmpty()) {
        positions.put(
            share.topic(), revoking.select(reached.getOrDefault(share.topic(), StepFunction.NONE)));
      }
    }
    return new DecodedCursor(positions, memberSession.issuer());
  }

  static void checkCoverage(
      ClientSession session, GroupName group, DecodedCursor cursor, Consumer<Coverage> next) {
    session.call(
        new CheckCoverage(group, cursor),
        Callback.of(
            answer -> next.accept(answer.coverage()),
            unanswered -> next.accept(Coverage.UNCERTAIN)));
  }

  private void attempt(
      DecodedCursor cursor, long deadlineNanos, Outcome soFar, Callback<Done> done) {
    if (assignmentSync.isStopped()) {
      if (soFar == Outcome.REFUSED) {
        failAfterLeaving(cursor, done);
      } else {
        done.fail(Coverage.UNCERTAIN.unknownMember());
      }
      return;
    }
    CommitWithCurrentToken request = new CommitWithCurrentToken(cursor);
    session.callRebuilding(
        memberSession::vnode,
        request,
        Callback.of(
            ok -> {
              cursor
                  .positions()
                  .forEach(
                      (topic, positions) -> committed.merge(topic, positions, StepFunction::max));
              memberSession.accepted(request.token);
              done.ok(ok);
              releaseIfDue();
            },
            failure -> {
              Outcome outcome = failure.isRefusal() ? soFar : Outcome.UNKNOWN;
              Runnable again = () -> attempt(cursor, deadlineNanos, outcome, done);
              if (failure.code() == ErrorCode.NOT_OWNER
                  || failure.isAccessDenied()
                  || session.loop().nanoTime() - deadlineNanos >= 0) {
                done.fail(failure.withOutcome(outcome));
              } else if (token().isAfter(request.token)) {
                again.run();
              } else {
                assignmentSync.afterNextSync(again);
              }
            }));
  }

  /**
   * Every key that has been released since the cursor was issued was committed that far by its
   * release. The coordinator would have to take that from its handovers, and may have forgotten.
   */
  private DecodedCursor restrictToHeldKeys(DecodedCursor cursor) {
    Generation issued = requireNonNull(cursor.issuer()).generation();
    if (issued.equals(memberSession.issuer().generation())) {
      return cursor;
    }
    Map<TopicId, StepFunction> held = new LinkedHashMap<>(cursor.positions());
    for (Assignment.TopicAssignment assigned : memberSession.assignment().topics()) {
      held.computeIfPresent(
          assigned.topic(),
          (topic, positions) -> assigned.ownedKeys().heldSince(issued).select(positions));
    }
    return new DecodedCursor(held, cursor.issuer());
  }

  private Commit commitOf(DecodedCursor cursor, FencingToken token, boolean release) {
    return new Commit(
        memberRef.group(),
        memberRef.member(),
        token,
        cursor,
        release,
        session.signedEnds().of(cursor));
  }

  private FencingToken token() {
    return memberSession.token();
  }

  /** A commit that has waited for a new coordinator goes to it under the new term. */
  private final class CommitWithCurrentToken implements Supplier<VnodeRequest<Done>> {
    final DecodedCursor cursor;
    FencingToken token = token();

    CommitWithCurrentToken(DecodedCursor cursor) {
      this.cursor = cursor;
    }

    @Override
    public Commit get() {
      token = token();
      return commitOf(restrictToHeldKeys(cursor), token, false);
    }
  }
}

package dev.keel.client.internal.group;

import dev.keel.client.Delivery;
import dev.keel.client.ReadRecord;
import dev.keel.client.internal.read.PollDispatcher;
import dev.keel.client.internal.read.RecordStreams;
import dev.keel.client.internal.session.CancellableCallback;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.SignedEnd;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Coverage;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.OwnedKeys;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.GroupRequest.CheckCoverage;
import dev.keel.protocol.wire.GroupRequest.ReportLag;
import dev.keel.protocol.wire.GroupRequest.Sync;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one {@link FetchRequest}. The brokers that serve records have the coordinator confirm
 * the token for each batch. For an empty response the token is checked here, by one more sync at
 * the end. The streams stay open after a delivery, until it is cancelled or the next fetch takes
 * them over. That fetch checks the token first, so a batch that was read ahead is fenced like any
 * other.
 */
final class FetchOperation {
  /** How often a waiting fetch sends a heartbeat, and checks for a new generation. */
  private static final Duration CHECK_PERIOD = Duration.ofMillis(500);

  /** A member's session runs from the answer, so a heartbeat that is older is sent again first. */
  private static final Duration MAX_HEARTBEAT_AGE = Duration.ofMillis(20);

  /** In one cursor, at about 45 characters each. */
  private static final int MAX_SIGNED_ENDS = 1024;

  private final ClientSession session;
  private final AcknowledgedPositions acknowledged;
  private final TopicAuthorizer authorizer;
  private final FetchRequest fetch;
  private final Callback<Delivery> done;
  private final StreamOwner owner;
  private final PollDispatcher dispatcher;
  private final boolean continues;
  private @Nullable Delivery delivered;
  private @Nullable Timer nextCheck;
  private long checkedNanos;
  private boolean finished;

  FetchOperation(
      ClientSession session,
      RecordStreams streams,
      AcknowledgedPositions acknowledged,
      TopicAuthorizer authorizer,
      FetchRequest fetch,
      @Nullable FetchOperation previous,
      Callback<Delivery> done) {
    this.session = session;
    this.acknowledged = acknowledged;
    this.authorizer = authorizer;
    this.fetch = fetch;
    if (previous != null && previous.isContinuedBy(fetch)) {
      this.continues = true;
      this.owner = previous.owner;
      this.dispatcher = previous.dispatcher;
      owner.current = this;
    } else {
      if (previous != null) {
        previous.cancel();
      }
      this.continues = false;
      this.owner = new StreamOwner(this);
      this.dispatcher = new PollDispatcher(session, streams, owner);
    }
    this.done =
        result -> {
          if (!finished) {
            finish(result instanceof Result.Ok<Delivery>(var delivery) ? delivery : null);
            done.complete(result);
          }
        };
  }

  void start() {
    checkToken(
        false,
        assignment -> {
          Cursor given = fetch.cursor();
          if (continues) {
            checkLater();
            poll(assignment);
          } else if (given == null) {
            read(assignment, Map.of(), Generation.NONE);
          } else {
            DecodedCursor cursor = DecodedCursor.of(given);
            done.<DecodedCursor.Issuer>delegateFailure(
                    issuer -> resumeFrom(assignment, cursor, issuer))
                .complete(cursor.issuerIn(fetch.memberRef().group(), fetch.token().generation()));
          }
        });
  }

  void cancel() {
    done.fail(ClientSession.CLOSED);
    delivered = null;
    dispatcher.close();
  }

  /** Without a revocation, one token always stands for the same keys. */
  private boolean isContinuedBy(FetchRequest next) {
    return delivered != null
        && !delivered.revoking()
        && !next.skipExpired()
        && next.memberRef().equals(fetch.memberRef())
        && next.token().equals(fetch.token())
        && delivered.cursor().equals(next.cursor());
  }

  /**
   * The next cursor covers all records delivered under this one, yet says nothing of keys that have
   * been lost. So a fetch fails, as a commit would, unless their records were committed.
   */
  private void resumeFrom(
      Assignment assignment, DecodedCursor cursor, DecodedCursor.Issuer issuer) {
    boolean own = issuer.member().equals(assignment.member());
    Map<TopicId, StepFunction> lost = new LinkedHashMap<>(cursor.positions());
    if (own) {
      for (Assignment.TopicAssignment share : assignment.topics()) {
        StepFunction positions = cursor.positions().getOrDefault(share.topic(), StepFunction.NONE);
        lost.put(share.topic(), share.ownedKeys().lostPositions(positions, issuer.generation()));
      }
    }
    lost.values().removeIf(StepFunction::isEmpty);
    Callback<Done> checked =
        done.delegateFailure(
            passed -> read(assignment, own ? cursor.positions() : Map.of(), issuer.generation()));
    if (lost.isEmpty()) {
      acknowledged.check(assignment, cursor, checked);
      return;
    }
    session.call(
        new CheckCoverage(issuer.group(), new DecodedCursor(lost, issuer)),
        done.delegateFailure(
            answer -> {
              if (answer.coverage() == Coverage.COMMITTED) {
                acknowledged.check(assignment, cursor, checked);
              } else {
                done.fail(answer.coverage().notOwner());
              }
            }));
  }

  private void read(Assignment assignment, Map<TopicId, StepFunction> given, Generation issued) {
    if (finished) {
      return;
    }
    for (Assignment.TopicAssignment share : assignment.topics()) {
      OwnedKeys holding = share.ownedKeys();
      StepFunction own =
          holding.heldSince(issued).select(given.getOrDefault(share.topic(), StepFunction.NONE));
      StepFunction others = holding.keys().minus(new KeySet(own)).select(share.committed());
      dispatcher.read(
          holding.topic(),
          share.topic(),
          own.max(others),
          holding.keys().minus(holding.revoking()));
    }
    checkLater();
    if (fetch.skipExpired()) {
      skipAndPoll(assignment);
    } else {
      poll(assignment);
    }
  }

  private void skipAndPoll(Assignment assignment) {
    dispatcher.skipExpired(done.delegateFailure(skipped -> poll(assignment)));
  }

  private void poll(Assignment assignment) {
    if (assignment.isRevoking()) {
      dispatcher.interrupt();
    }
    dispatcher.poll(
        fetch.max(),
        fetch.maxWait(),
        CancellableCallback.of(
            Callback.of(
                records -> deliver(assignment, records),
                failure -> {
                  // A gap can be skipped only once it is reached, and a failure moves no cursor.
                  if (fetch.skipExpired() && failure.code().isSkippable()) {
                    skipAndPoll(assignment);
                  } else if (failure.code() == ErrorCode.INVALID_CURSOR) {
                    // A recreated topic is a new generation.
                    checkToken(true, same -> done.fail(failure));
                  } else {
                    done.fail(failure);
                  }
                })));
  }

  private void deliver(Assignment assignment, List<ReadRecord> records) {
    Map<TopicId, StepFunction> positions = dispatcher.positions();
    DecodedCursor cursor =
        new DecodedCursor(
            positions,
            DecodedCursor.Issuer.of(fetch.memberRef(), fetch.token().generation()),
            signedEndsOf(positions, assignment));
    cursor.positions().forEach(acknowledged::add);
    Delivery delivery = new Delivery(records, cursor, assignment.isRevoking(), false);
    dispatcher
        .laggingIn(records)
        .ifPresent(
            topic ->
                session.call(new ReportLag(fetch.memberRef().group(), topic), Callback.ignore()));
    if (records.isEmpty()
        || session.loop().nanoTime() - checkedNanos > MAX_HEARTBEAT_AGE.toNanos()) {
      checkToken(false, same -> done.ok(delivery));
    } else {
      done.ok(delivery);
    }
  }

  /** The next gateway can prove these positions only so, if their range goes offline. */
  private List<SignedEnd> signedEndsOf(
      Map<TopicId, StepFunction> positions, Assignment assignment) {
    Map<TopicId, StepFunction> uncommitted = new LinkedHashMap<>(positions);
    for (Assignment.TopicAssignment share : assignment.topics()) {
      uncommitted.computeIfPresent(share.topic(), (topic, at) -> at.above(share.committed()));
    }
    Cursor given = fetch.cursor();
    List<SignedEnd> brought = given == null ? List.of() : DecodedCursor.of(given).signedEnds();
    return session.signedEnds().of(new DecodedCursor(uncommitted, null), brought).stream()
        .limit(MAX_SIGNED_ENDS)
        .toList();
  }

  private void checkLater() {
    nextCheck =
        session.loop().schedule(CHECK_PERIOD, () -> checkToken(false, same -> checkLater()));
  }

  /** Goes on with the assignment if the token is still good, and otherwise ends the fetch. */
  private void checkToken(boolean recheck, Consumer<Assignment> next) {
    session.call(
        new Sync(fetch.memberRef().group(), fetch.memberRef().member(), recheck, true),
        Callback.of(
            assignment -> {
              Failure refusal = refusalOf(assignment);
              if (refusal != null) {
                done.fail(refusal);
              } else if (!finished) {
                checkedNanos = session.loop().nanoTime();
                next.accept(assignment);
              }
            },
            done::fail));
  }

  private @Nullable Failure refusalOf(Assignment assignment) {
    for (Assignment.TopicAssignment share : assignment.topics()) {
      Failure forbidden = authorizer.refusalOf(share.ownedKeys().topic());
      if (forbidden != null) {
        return forbidden;
      }
    }
    return fetch.token().refusalIfStale(assignment.token());
  }

  private void finish(@Nullable Delivery delivery) {
    finished = true;
    if (delivery == null) {
      dispatcher.close();
    } else {
      delivered = new Delivery(List.of(), delivery.cursor(), delivery.revoking(), false);
    }
    if (nextCheck != null) {
      nextCheck.cancel();
    }
  }

  /** Passes the streams' events to whichever fetch has taken the streams over. */
  private static final class StreamOwner implements PollDispatcher.Owner {
    FetchOperation current;

    StreamOwner(FetchOperation first) {
      current = first;
    }

    @Override
    public Notice.Subscribe.MemberToken memberToken() {
      return new Notice.Subscribe.MemberToken(current.fetch.memberRef(), current.fetch.token());
    }

    @Override
    public boolean restartsAfterFailure() {
      return true;
    }

    @Override
    public void halted(PollDispatcher from, Failure failure) {
      from.report(failure);
    }
  }
}

package dev.keel.client.group;

import dev.keel.client.read.Inbox;
import dev.keel.client.read.Streams;
import dev.keel.client.session.Recipient;
import dev.keel.client.session.Session;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Coverage;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.Holding;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.GroupRequest.CheckCoverage;
import dev.keel.protocol.wire.GroupRequest.ReportLag;
import dev.keel.protocol.wire.GroupRequest.Sync;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one {@link Fetch}. The brokers that serve its records have each batch confirmed; an
 * answer with no records is confirmed here, by asking the coordinator once more at the end.
 */
final class Fetching implements Inbox.Owner {
  /** How often a waiting fetch shows that its member is alive, and looks for a new generation. */
  private static final Duration CHECK_PERIOD = Duration.ofMillis(500);

  private final Session session;
  private final AcknowledgedPositions acknowledged;
  private final Fetch fetch;
  private final Callback<Delivery> done;
  private final Inbox inbox;
  private @Nullable Timer nextCheck;
  private boolean finished;

  Fetching(
      Session session,
      Streams streams,
      AcknowledgedPositions acknowledged,
      Fetch fetch,
      Callback<Delivery> done) {
    this.session = session;
    this.acknowledged = acknowledged;
    this.fetch = fetch;
    this.inbox = new Inbox(session, streams, this);
    this.done =
        result -> {
          if (!finished) {
            finish();
            done.complete(result);
          }
        };
  }

  void start() {
    confirm(
        false,
        assignment -> {
          Cursor cursor = fetch.cursor();
          if (cursor == null) {
            read(assignment, Map.of(), Generation.NONE);
          } else {
            done.<Cursor.Issuer>after(issuer -> readOn(assignment, cursor, issuer))
                .complete(cursor.issuerIn(fetch.seat().group(), fetch.token().generation()));
          }
        });
  }

  void abandon() {
    done.fail(Session.CLOSED);
  }

  @Override
  public Notice.Subscribe.Pass pass() {
    return new Notice.Subscribe.Pass(fetch.seat(), fetch.token());
  }

  @Override
  public void halted(Inbox from, Failure failure) {
    if (failure.code() == ErrorCode.INVALID_CURSOR) {
      confirm(true, assignment -> inbox.report(failure)); // A topic made again is a new generation.
    } else {
      inbox.report(failure);
    }
  }

  /**
   * The next cursor stands for all that was handed out under this one, yet says nothing of keys
   * that have been lost. So a fetch fails, as a commit would, unless their records were committed.
   */
  private void readOn(Assignment assignment, Cursor cursor, Cursor.Issuer issuer) {
    boolean own = issuer.member().equals(assignment.member());
    Map<TopicId, Steps> lost = new LinkedHashMap<>(own ? Map.of() : cursor.positions());
    if (own) {
      for (Assignment.Share share : assignment.shares()) {
        Steps positions = cursor.positions().getOrDefault(share.topic(), Steps.NONE);
        lost.put(share.topic(), share.holding().lostOf(positions, issuer.generation()));
      }
    }
    lost.values().removeIf(Steps::isEmpty);
    Callback<Done> checked =
        done.after(
            passed -> read(assignment, own ? cursor.positions() : Map.of(), issuer.generation()));
    if (lost.isEmpty()) {
      acknowledged.check(assignment, cursor, checked);
      return;
    }
    session.call(
        new CheckCoverage(issuer.group(), new Cursor(lost, issuer)),
        done.after(
            answer -> {
              if (answer.coverage() == Coverage.COMMITTED) {
                acknowledged.check(assignment, cursor, checked);
              } else {
                done.fail(answer.coverage().notOwner());
              }
            }));
  }

  private void read(Assignment assignment, Map<TopicId, Steps> given, Generation issued) {
    if (finished) {
      return;
    }
    for (Assignment.Share share : assignment.shares()) {
      Holding holding = share.holding();
      Steps own = holding.heldSince(issued).select(given.getOrDefault(share.topic(), Steps.NONE));
      Steps others = holding.keys().minus(new KeySet(own)).select(share.committed());
      inbox.read(
          holding.topic(),
          share.topic(),
          own.max(others),
          holding.keys().minus(holding.revoking()));
    }
    checkLater();
    if (fetch.skipExpired()) {
      inbox.skipExpired(done.after(skipped -> poll(assignment)));
    } else {
      poll(assignment);
    }
  }

  private void poll(Assignment assignment) {
    if (assignment.isRevoking()) {
      inbox.interrupt();
    }
    inbox.poll(
        fetch.max(),
        fetch.maxWait(),
        Recipient.of(
            done.after(
                records -> {
                  Cursor cursor =
                      new Cursor(
                          inbox.positions(),
                          Cursor.Issuer.of(fetch.seat(), fetch.token().generation()));
                  cursor.positions().forEach(acknowledged::add);
                  Delivery delivery = new Delivery(records, cursor, assignment.isRevoking(), false);
                  inbox
                      .laggingIn(records)
                      .ifPresent(
                          topic ->
                              session.call(
                                  new ReportLag(fetch.seat().group(), topic), Callback.ignore()));
                  if (records.isEmpty()) {
                    confirm(false, same -> done.ok(delivery));
                  } else {
                    done.ok(delivery);
                  }
                })));
  }

  private void checkLater() {
    nextCheck = session.loop().schedule(CHECK_PERIOD, () -> confirm(false, same -> checkLater()));
  }

  /** Goes on with the assignment if the token is still good, and otherwise ends the fetch. */
  private void confirm(boolean recheck, Consumer<Assignment> next) {
    session.call(
        new Sync(fetch.seat().group(), fetch.seat().member(), recheck),
        Callback.of(
            assignment -> {
              Failure stale = fetch.token().refusalAgainst(assignment.token());
              if (stale != null) {
                done.fail(stale);
              } else if (!finished) {
                next.accept(assignment);
              }
            },
            done::fail));
  }

  private void finish() {
    finished = true;
    inbox.close();
    if (nextCheck != null) {
      nextCheck.cancel();
    }
  }
}

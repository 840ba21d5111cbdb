package dev.keel.client.group;

import dev.keel.client.read.Inbox;
import dev.keel.client.session.Session;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Holding;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.group.Token;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.wire.GroupRequest.Commit;
import dev.keel.protocol.wire.GroupRequest.Leave;
import dev.keel.protocol.wire.GroupRequest.Sync;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One member, from its join until it leaves or loses its place. It gives up keys only by its own
 * release, and only once their records are committed. So it has held throughout whatever it has not
 * committed, and may answer a stale token by getting the current one and carrying on.
 */
final class Stay {
  static final Failure LOST =
      Failure.refused(
          ErrorCode.UNKNOWN_MEMBER,
          "The member has lost its place, so what it had not committed will be delivered again.");
  private static final Duration COMMIT_LIMIT = Duration.ofSeconds(30);

  private final Session session;
  private final Heartbeats heartbeats;
  private final Inbox inbox;
  private final Seat seat;
  private final Runnable onLost;
  private final Map<TopicId, Steps> committed = new HashMap<>();
  private final List<Runnable> afterSync = new ArrayList<>();
  private Assignment assignment;
  private int syncFailures;
  private boolean syncWanted;
  private boolean syncing;
  private boolean recheck;
  private boolean releasing;
  private boolean over;

  Stay(
      Session session,
      Heartbeats heartbeats,
      Inbox inbox,
      GroupName group,
      Assignment assignment,
      Runnable onLost) {
    this.session = session;
    this.heartbeats = heartbeats;
    this.inbox = inbox;
    this.seat = new Seat(group, assignment.member());
    this.assignment = assignment;
    this.onLost = onLost;
  }

  void begin() {
    heartbeats.add(this);
    assignment.shares().forEach(share -> read(share, KeySet.NONE));
    handOver();
  }

  void end() {
    over = true;
    heartbeats.remove(this);
  }

  Seat seat() {
    return seat;
  }

  Assignment assignment() {
    return assignment;
  }

  /** Whether keys that are being revoked have records that were given out and not committed. */
  boolean owesCommit() {
    for (Assignment.Share share : assignment.shares()) {
      KeySet revoking = share.holding().revoking();
      Steps safe = committed.getOrDefault(share.topic(), Steps.NONE);
      if (!revoking.isEmpty()
          && revoking.select(inbox.handedOut(share.topic())).exceeds(safe.max(share.committed()))) {
        return true;
      }
    }
    return false;
  }

  void commit(Cursor cursor, Callback<Done> done) {
    Callback<Generation> issued =
        done.after(
            generation -> {
              if (seat.member().joined().isAfter(generation)) {
                done.fail(LOST);
              } else {
                commit(
                    cursor,
                    session.loop().nanoTime() + COMMIT_LIMIT.toNanos(),
                    Outcome.REFUSED,
                    done);
              }
            });
    issued.complete(cursor.generationIn(seat.group(), assignment.token().generation()));
  }

  void leave(Callback<Done> done) {
    session.call(
        new Leave(seat.group(), seat.member()),
        Callback.of(
            done::ok,
            failure ->
                done.complete(
                    failure.code() == ErrorCode.UNKNOWN_MEMBER
                        ? Result.ok(Done.DONE)
                        : Result.failed(failure))));
  }

  /** Asks for the current assignment, with one request in flight at most. */
  void sync() {
    syncWanted = true;
    if (!syncing) {
      syncing = true;
      session.retries().after(syncFailures, this::sendSync);
    }
  }

  void recheckTopics() {
    recheck = true;
    syncFailures++;
    sync();
  }

  private void commit(Cursor cursor, long deadlineNanos, Outcome soFar, Callback<Done> done) {
    if (over) {
      done.fail(LOST.withOutcome(soFar));
      return;
    }
    Callback<Done> attempt =
        Callback.of(
            ok -> {
              cursor
                  .positions()
                  .forEach((topic, positions) -> committed.merge(topic, positions, Steps::max));
              done.ok(ok);
              handOver();
            },
            failure -> {
              Outcome outcome = failure.isRefusal() ? soFar : Outcome.UNKNOWN;
              if (session.loop().nanoTime() - deadlineNanos < 0) {
                afterSync.add(() -> commit(cursor, deadlineNanos, outcome, done));
                sync();
              } else {
                done.fail(failure.withOutcome(outcome));
              }
            });
    session.call(
        new Commit(seat.group(), seat.member(), assignment.token(), cursor, false), attempt);
  }

  private void sendSync() {
    List<Runnable> waiting = List.copyOf(afterSync);
    afterSync.clear();
    syncWanted = false;
    if (over) {
      syncing = false;
      waiting.forEach(Runnable::run);
      return;
    }
    session.call(
        new Sync(seat.group(), seat.member(), recheck),
        result -> {
          if (!over) {
            Callback.of(this::adopt, this::notSynced).complete(result);
          }
          syncing = false;
          waiting.forEach(Runnable::run);
          if (syncWanted) {
            sync();
          }
        });
  }

  private void notSynced(Failure failure) {
    if (failure.code() == ErrorCode.UNKNOWN_MEMBER) {
      lose();
    } else {
      syncFailures++;
      syncWanted = true;
    }
  }

  private void adopt(Assignment next) {
    Assignment old = assignment;
    assignment = next;
    recheck = false;
    syncFailures = next.token().isAfter(old.token()) ? 0 : syncFailures + 1;
    for (int i = 0; i < next.shares().size(); i++) {
      Assignment.Share was = old.shares().get(i);
      Assignment.Share now = next.shares().get(i);
      if (!now.topic().equals(was.topic())) {
        lose(); // The topic was made again, so this member's cursors are void.
        return;
      }
      if (!now.holding().equals(was.holding())) {
        read(now, now.holding().heldSince(old.token().generation()));
      }
    }
    inbox.resume();
    if (next.token().generation().isAfter(old.token().generation()) && owesCommit()) {
      inbox.interrupt();
    }
    handOver();
  }

  /**
   * Keys that were {@code kept} go on from where they are, and new ones from the committed cursor.
   */
  private void read(Assignment.Share share, KeySet kept) {
    Holding holding = share.holding();
    Steps mine = kept.select(inbox.positions().getOrDefault(share.topic(), Steps.NONE));
    Steps gained = holding.keys().minus(kept).select(share.committed());
    inbox.read(
        holding.topic(), share.topic(), mine.max(gained), holding.keys().minus(holding.revoking()));
  }

  private void handOver() {
    if (!over && !releasing && assignment.isRevoking() && !owesCommit()) {
      releasing = true;
      Token token = assignment.token();
      Cursor nothing = new Cursor(Map.of(), new Cursor.Issuer(seat.group(), token.generation()));
      session.call(
          new Commit(seat.group(), seat.member(), token, nothing, true),
          result -> {
            afterSync.add(
                () -> {
                  releasing = false;
                  handOver();
                });
            sync();
          });
    }
  }

  private void lose() {
    end();
    onLost.run();
  }
}

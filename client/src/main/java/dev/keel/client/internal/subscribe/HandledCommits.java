package dev.keel.client.internal.subscribe;

import dev.keel.common.Cursor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Commits what has been handled. A cursor covers its own delivery and all earlier ones of the same
 * session, so only a cursor with no unhandled record at or before it is ever committed.
 */
final class HandledCommits {
  /** Each commit is a Raft entry, so a busy member gathers its deliveries for this long. */
  private static final Duration LINGER = Duration.ofMillis(100);

  private final LoopContinuations continuations;
  private final SubscriptionMember member;
  private final Deque<OpenDelivery> open = new ArrayDeque<>();
  private @Nullable Cursor latest;
  private @Nullable Cursor handled;
  private @Nullable Runnable afterLastCommit;
  private boolean committing;

  HandledCommits(LoopContinuations continuations, SubscriptionMember member) {
    this.continuations = continuations;
    this.member = member;
  }

  void add(OpenDelivery delivery) {
    open.add(delivery);
  }

  /** Called for every delivery, also one that has nothing to commit. */
  void note(Cursor delivered) {
    latest = delivered;
  }

  @Nullable Cursor latest() {
    return latest;
  }

  /** The cursor that covers every open delivery of the present session, if there is any. */
  @Nullable Cursor newestOpen() {
    return open.isEmpty() || !member.isCurrent(open.getLast().cursor)
        ? null
        : open.getLast().cursor;
  }

  /** No later commit of an open delivery covers these records. */
  void leaveOut(Unhandled givenBack) {
    open.forEach(delivery -> delivery.cursor = givenBack.leaveOutOf(delivery.cursor));
  }

  /** How long the oldest delivery with an unhandled record has been open. */
  Duration oldestAge() {
    return open.isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(continuations.loop().nanoTime() - open.getFirst().polledNanos);
  }

  /** Called whenever a record has been handled or dropped. */
  void advance() {
    while (!open.isEmpty()) {
      OpenDelivery oldest = open.getFirst();
      if (member.isCurrent(oldest.cursor)) {
        if (oldest.unhandled > 0) {
          break;
        }
        handled = oldest.cursor;
      }
      open.removeFirst();
    }
    commitSoon();
  }

  /** Makes a last attempt to commit, and then runs {@code next} whatever the outcome. */
  void finish(Runnable next) {
    afterLastCommit = next;
    if (!committing) {
      commit();
    }
  }

  private void commitSoon() {
    if (!committing && handled != null && afterLastCommit == null) {
      committing = true;
      continuations.loop().schedule(LINGER, this::commit);
    }
  }

  private void commit() {
    Cursor cursor = handled;
    Runnable last = afterLastCommit;
    handled = null;
    if (cursor == null || !member.isCurrent(cursor)) {
      answered(last);
      return;
    }
    committing = true;
    continuations.after(
        member.commit(cursor),
        done -> answered(last),
        failed -> {
          handled = handled == null ? cursor : handled;
          answered(last);
        });
  }

  private void answered(@Nullable Runnable last) {
    committing = false;
    if (last != null) {
      last.run();
    } else if (afterLastCommit != null) {
      commit();
    } else {
      commitSoon();
    }
  }
}

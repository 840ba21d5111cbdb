package dev.keel.client;

import dev.keel.common.Cursor;
import dev.keel.common.Done;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One member of a consumer group. Poll, handle the records, and commit the cursor. The consumer
 * sends heartbeats, follows the coordinator through failovers, and in a rebalance releases keys
 * once their records are committed. It never commits by itself.
 *
 * <p>A record is covered by the successful commit of exactly one member. One that was delivered and
 * not committed may be delivered again, to this member or another.
 *
 * <p>A member with no poll for {@link ClientOptions#maxPollInterval} leaves its group. Its next
 * poll rejoins, and says {@link Delivery#restarted}.
 */
public interface GroupConsumer extends AutoCloseable {
  /**
   * Gives up to {@code max} records as soon as there are any, or none after {@code wait}. It also
   * returns early when the member is asked to commit. One poll may be outstanding at a time; if its
   * future is cancelled, its records go to the next.
   */
  CompletableFuture<Delivery> poll(int max, Duration wait);

  /**
   * Polls again and again, and has {@code handler} take each delivery on the client's own thread,
   * so it must not block. It says how long the next poll may wait, or nothing if there is to be
   * none. With many small deliveries this costs a good deal less than a future for each.
   *
   * <p>The future fails if a poll does, or if the handler throws. Cancelling it ends the polling
   * and loses no record.
   */
  CompletableFuture<Done> follow(
      int max, Duration firstWait, Function<Delivery, Optional<Duration>> handler);

  /**
   * Commits a delivery's cursor. The group's cursor never moves back, so commits may overlap or be
   * repeated. It fails with {@code UNKNOWN_MEMBER} if the member has lost its session since the
   * delivery; and that is a refusal only if no earlier commit of the cursor took effect.
   */
  CompletableFuture<Done> commit(Cursor cursor);

  /**
   * Carries on from the oldest records that are kept, wherever retention has overtaken the group.
   */
  CompletableFuture<Done> skipExpired();

  /** Leaves the group, so that others get its keys at once. Commit first. */
  CompletableFuture<Done> leave();

  /** Begins to {@link #leave}. Closing the client waits for that. */
  @Override
  void close();
}

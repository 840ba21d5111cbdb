package dev.keel.client.group;

import static java.util.Objects.requireNonNull;

import dev.keel.client.read.RecordStreams;
import dev.keel.client.session.ClientSession;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.cursor.Start;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One member of a group. Poll it, handle the records, and commit the cursor. It keeps its place
 * alive, follows the coordinator through failovers, and hands keys to other members once their
 * records are committed. It never commits by itself.
 *
 * <p>A record is covered by the successful commit of exactly one member. One that was delivered and
 * not committed may be delivered again, to this member or another.
 */
public final class GroupConsumer implements AutoCloseable {
  private final ClientSession session;
  private final ConsumerMembership membership;

  private GroupConsumer(ClientSession session, ConsumerMembership membership) {
    this.session = session;
    this.membership = membership;
  }

  /** Applications call {@code KeelClient.join}. */
  public static CompletableFuture<GroupConsumer> join(
      ClientSession session,
      RecordStreams streams,
      Heartbeats heartbeats,
      String group,
      List<String> topics,
      Start start) {
    requireNonNull(group);
    requireNonNull(start);
    List<String> names = List.copyOf(topics);
    return session.submit(
        done -> {
          ConsumerMembership membership =
              new ConsumerMembership(
                  session,
                  streams,
                  heartbeats,
                  GroupCalls.joinRequest(session, group, names, start));
          membership.join(
              done.delegateFailure(
                  joined -> {
                    done.ok(new GroupConsumer(session, membership));
                    if (done.isAbandoned()) {
                      membership.finish(Callback.ignore());
                    }
                  }));
        });
  }

  /**
   * Gives up to {@code max} records as soon as there are any, or none after {@code wait}. It also
   * returns early when the member is asked to commit. One poll may be outstanding at a time; if its
   * future is cancelled, its records go to the next.
   */
  public CompletableFuture<Delivery> poll(int max, Duration wait) {
    requireNonNull(wait);
    return session.submitPoll(done -> membership.poll(max, wait, done));
  }

  /**
   * Polls again and again, and has {@code handler} take each delivery on the client's own thread,
   * so it must not block. It says how long the next poll may wait, or nothing if there is to be
   * none. With many small deliveries this costs a good deal less than a future for each.
   *
   * <p>The future fails if a poll does, or if the handler throws. Cancelling it ends the polling
   * and loses no record.
   */
  public CompletableFuture<Done> follow(
      int max, Duration firstWait, Function<Delivery, Optional<Duration>> handler) {
    requireNonNull(firstWait);
    requireNonNull(handler);
    return session.submit(
        over ->
            membership.poll(max, firstWait, new ContinuousPoll(membership, max, handler, over)));
  }

  /**
   * Commits a delivery's cursor. The group's cursor never moves back, so commits may overlap or be
   * repeated. It fails with {@code UNKNOWN_MEMBER} if the member has lost its place since the
   * delivery; and that is a refusal only if no earlier commit of the cursor took effect.
   */
  public CompletableFuture<Done> commit(Cursor cursor) {
    requireNonNull(cursor);
    return session.submit(done -> membership.commit(cursor, done));
  }

  /**
   * Carries on from the oldest records that are kept, wherever retention has overtaken the group.
   */
  public CompletableFuture<Done> skipExpired() {
    return session.submit(membership::skipExpired);
  }

  /** The member's id, token and keys as it last heard them; empty while it is joining again. */
  public CompletableFuture<Optional<Assignment>> assignment() {
    return session.submit(done -> done.ok(membership.assignment()));
  }

  /** Leaves the group, so that others get its keys at once. Commit first. */
  public CompletableFuture<Done> leave() {
    return session.submit(membership::finish);
  }

  /** Begins to {@link #leave}. Closing the client waits for that. */
  @Override
  public void close() {
    var unused = leave();
  }
}

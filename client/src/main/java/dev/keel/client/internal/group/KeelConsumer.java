package dev.keel.client.internal.group;

import static java.util.Objects.requireNonNull;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.Start;
import dev.keel.client.internal.read.RecordStreams;
import dev.keel.client.internal.read.StartPositions;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.cursor.StartPosition;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.segment.TopicId;
import dev.keel.protocol.topic.TopicName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The {@link GroupConsumer}: it hands each call from the application thread to a {@link
 * ConsumerMembership} on the loop.
 */
public final class KeelConsumer implements GroupConsumer {
  private static final Duration COMMIT_RETRY_TIMEOUT = Duration.ofSeconds(30);

  private final ClientSession session;
  private final ConsumerMembership membership;

  private KeelConsumer(ClientSession session, ConsumerMembership membership) {
    this.session = session;
    this.membership = membership;
  }

  public static CompletableFuture<GroupConsumer> join(
      ClientSession session,
      RecordStreams streams,
      Heartbeats heartbeats,
      String group,
      List<String> topics,
      Start start,
      Duration maxPollInterval) {
    requireNonNull(group);
    StartPosition position = StartPositions.of(start);
    List<String> names = List.copyOf(topics);
    return session.submit(
        done -> {
          ConsumerMembership membership =
              new ConsumerMembership(
                  session,
                  streams,
                  heartbeats,
                  JoinOperation.request(session, group, names, position),
                  maxPollInterval);
          membership.join(
              done.delegateFailure(
                  joined -> {
                    done.ok(new KeelConsumer(session, membership));
                    if (done.isCancelled()) {
                      membership.finish(Callback.ignore());
                    }
                  }));
        });
  }

  @Override
  public CompletableFuture<Delivery> poll(int max, Duration wait) {
    requireNonNull(wait);
    return session.submitPoll(done -> membership.poll(max, wait, done));
  }

  @Override
  public CompletableFuture<Done> follow(
      int max, Duration firstWait, Function<Delivery, Optional<Duration>> handler) {
    requireNonNull(firstWait);
    requireNonNull(handler);
    return session.submit(
        completion ->
            membership.poll(
                max, firstWait, new ContinuousPoll(membership, max, handler, completion)));
  }

  @Override
  public CompletableFuture<Done> commit(Cursor cursor) {
    return commit(this, cursor, COMMIT_RETRY_TIMEOUT);
  }

  /** A commit that is tried again for only so long, if the coordinator refuses it. */
  public static CompletableFuture<Done> commit(
      GroupConsumer consumer, Cursor cursor, Duration retryTimeout) {
    KeelConsumer member = (KeelConsumer) consumer;
    DecodedCursor decoded = DecodedCursor.of(cursor);
    return member.session.submit(done -> member.membership.commit(decoded, retryTimeout, done));
  }

  @Override
  public CompletableFuture<Done> skipExpired() {
    return session.submit(membership::skipExpired);
  }

  /** The member's id, token and keys from its latest assignment; empty while it is rejoining. */
  public static CompletableFuture<Optional<Assignment>> assignmentOf(GroupConsumer consumer) {
    KeelConsumer member = (KeelConsumer) consumer;
    return member.session.submit(done -> done.ok(member.membership.assignment()));
  }

  /** Whether the consumer still has the session that gave this cursor. Call it on the loop. */
  public static boolean isCurrent(GroupConsumer consumer, Cursor cursor) {
    return ((KeelConsumer) consumer).membership.isCurrent(DecodedCursor.of(cursor));
  }

  /** Whether the consumer can be sure that its session lives. Call it on the loop. */
  public static boolean isConfirmed(GroupConsumer consumer) {
    return ((KeelConsumer) consumer).membership.mayHandOut();
  }

  /** The keys for which another member is waiting, if there are any. Call it on the loop. */
  public static Map<TopicId, KeySet> revoking(GroupConsumer consumer) {
    return ((KeelConsumer) consumer)
        .membership.assignment().stream()
            .flatMap(assignment -> assignment.topics().stream())
            .filter(share -> !share.ownedKeys().revoking().isEmpty())
            .collect(
                Collectors.toMap(
                    Assignment.TopicAssignment::topic, share -> share.ownedKeys().revoking()));
  }

  /**
   * Takes back the records from these positions on, and says whether it did. It does only if the
   * caller has the {@code latest} cursor, and so knows all that cover them. Call it on the loop.
   */
  public static boolean takeBack(
      GroupConsumer consumer, Cursor latest, Map<TopicId, StepFunction> firsts) {
    return ((KeelConsumer) consumer).membership.takeBack(latest, firsts);
  }

  /** Tells the coordinator that the consumer is behind, as a poll may. Call it on the loop. */
  public static void reportLag(GroupConsumer consumer, String topic) {
    ((KeelConsumer) consumer).membership.reportLag(new TopicName(topic));
  }

  /** Restarts the consumer's poll interval. Call it on the loop. */
  public static void noteProgress(GroupConsumer consumer) {
    ((KeelConsumer) consumer).membership.noteProgress();
  }

  @Override
  public CompletableFuture<Done> leave() {
    return session.submit(membership::finish);
  }

  @Override
  public void close() {
    var unused = leave();
  }
}

package dev.keel.lab.cluster.traffic;

import static java.util.Objects.requireNonNull;

import dev.keel.client.Delivery;
import dev.keel.client.ReadRecord;
import dev.keel.client.SubscribeOptions;
import dev.keel.client.Subscriber;
import dev.keel.client.internal.subscribe.SubscriptionMember;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.common.NewRecord;
import dev.keel.lab.checker.TopicKey;
import dev.keel.lab.checker.recording.PollResult;
import dev.keel.lab.checker.recording.RecordedConsumer;
import dev.keel.protocol.Invariant;
import dev.keel.protocol.group.Member;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Bills through a {@link Subscriber}, whose handler takes a random time and sometimes fails. The
 * history checker judges its polls and commits. What a history cannot show is checked here: that no
 * commit covers an unhandled record, and that each key's records are handled singly, in order.
 */
final class SubscribedMember implements SubscriptionMember {
  private final TrafficContext context;
  private final ClientProcess clientProcess;
  private final GroupContext team;
  private final RecordedConsumer consumer;
  private final IdentityHashMap<Cursor, PollResult> deliveries = new IdentityHashMap<>();

  /** The present session's records, in the order of their delivery. */
  private final List<ReadRecord> delivered = new ArrayList<>();

  private final Set<ReadRecord> handled = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<TopicKey, Deque<ReadRecord>> unhandled = new HashMap<>();
  private final Set<TopicKey> running = new HashSet<>();
  private final CompletableFuture<Done> quit = new CompletableFuture<>();
  private int committed;
  private boolean left;

  private SubscribedMember(
      TrafficContext context,
      ClientProcess clientProcess,
      GroupContext team,
      RecordedConsumer consumer) {
    this.context = context;
    this.clientProcess = clientProcess;
    this.team = team;
    this.consumer = consumer;
  }

  static void join(TrafficContext context, ClientProcess clientProcess, GroupContext team) {
    Runnable again = () -> join(context, clientProcess, team);
    clientProcess.then(
        RecordedConsumer.join(
            clientProcess.recorder, clientProcess.keel, team.group, context.lasting),
        consumer -> new SubscribedMember(context, clientProcess, team, consumer).subscribe(again),
        again);
  }

  private void subscribe(Runnable again) {
    Subscriber subscription =
        clientProcess.keel.subscribeAsync(
            CompletableFuture.completedFuture(this),
            SubscribeOptions.DEFAULT
                .withSkipExpired()
                .withConcurrency(clientProcess.random.scale(1, 16)),
            this::handle,
            null);
    clientProcess.then(quit, done -> clientProcess.abandon(subscription.stop()));
    clientProcess.then(subscription.ended(), done -> clientProcess.rest(again));
  }

  @Override
  public CompletableFuture<Delivery> poll(int max, Duration wait) {
    if (context.over) {
      return new CompletableFuture<>();
    }
    if (new ConsumerProfile(context, clientProcess.random).quits()) {
      quit.complete(Done.DONE);
    }
    return unwrap(consumer.poll(max, ConsumerProfile.POLL_WAIT), this::take);
  }

  @Override
  public CompletableFuture<Done> commit(Cursor cursor) {
    PollResult delivery = requireNonNull(deliveries.get(cursor));
    int end = delivery.cursorRef().received();
    List<ReadRecord> covered = List.copyOf(delivered.subList(committed, end));
    Invariant.check(handled.containsAll(covered), "a commit covers only handled records");
    if (!running.isEmpty()) {
      context.reach(HandlerCase.COMMIT_BEHIND_HANDLER);
    }
    return unwrap(
        consumer.commit(delivery),
        done -> {
          team.billed.addAll(clientProcess.recorder.eventsOf(covered));
          committed = deliveries.containsKey(cursor) ? end : committed;
          return done;
        });
  }

  @Override
  public CompletableFuture<Done> skipExpired() {
    return unwrap(consumer.skipExpired(), done -> done);
  }

  @Override
  public CompletableFuture<Done> leave() {
    left = true;
    return unwrap(consumer.leave(), done -> done);
  }

  @Override
  public boolean isCurrent(Cursor cursor) {
    boolean current = deliveries.containsKey(cursor) && consumer.isCurrent(deliveries.get(cursor));
    if (!current && !left) {
      context.reach(HandlerCase.SESSION_LOST_WITH_RECORDS);
    }
    return current;
  }

  @Override
  public boolean isConfirmed() {
    return consumer.isConfirmed();
  }

  @Override
  public void noteProgress() {
    consumer.noteProgress();
  }

  @Override
  public void reportLag(String topic) {
    consumer.reportLag(topic);
  }

  private Delivery take(PollResult result) {
    Delivery delivery = consumer.lastDelivery();
    if (delivery.restarted()) {
      deliveries.clear();
      delivered.clear();
      unhandled.clear();
      committed = 0;
    }
    deliveries.put(delivery.cursor(), result);
    for (ReadRecord record : delivery.records()) {
      delivered.add(record);
      unhandled.computeIfAbsent(keyOf(record), key -> new ArrayDeque<>()).add(record);
    }
    return delivery;
  }

  private CompletableFuture<Done> handle(ReadRecord record) {
    TopicKey key = keyOf(record);
    Deque<ReadRecord> queue = requireNonNull(unhandled.get(key));
    Invariant.check(running.add(key), "a key has one handler at a time");
    Invariant.check(record.equals(queue.peekFirst()), "a key's records are handled in order");
    RandomChoices random = clientProcess.random;
    boolean fails = !context.calm && random.oneIn(50);
    CompletableFuture<Done> attempt = new CompletableFuture<>();
    Duration time = handlingTime();
    if (time.compareTo(Member.SESSION_TIMEOUT) > 0 && random.oneIn(2)) {
      clientProcess.loop.schedule(Member.SESSION_TIMEOUT.dividedBy(2), this::expel);
    }
    clientProcess.loop.schedule(
        time,
        () -> {
          running.remove(key);
          context.reach(fails ? HandlerCase.RETRIED : HandlerCase.HANDLED);
          if (fails) {
            attempt.completeExceptionally(new IllegalStateException("A handler fails at random."));
          } else {
            handled.add(queue.removeFirst());
            attempt.complete(Done.DONE);
          }
        });
    return attempt;
  }

  /** So the subscription loses its session with records in hand. */
  private void expel() {
    if (!left && !context.calm) {
      clientProcess.abandon(consumer.expelThrough(clientProcess.keel.groupCalls()));
    }
  }

  /** Now and then longer than a session timeout, which must not cost the member its place. */
  private Duration handlingTime() {
    RandomChoices random = clientProcess.random;
    if (context.calm || !random.oneIn(30)) {
      return random.micros(1, 500);
    }
    return random.oneIn(5) ? random.millis(11_000, 20_000) : random.millis(10, 1_000);
  }

  private TopicKey keyOf(ReadRecord record) {
    return clientProcess
        .recorder
        .eventOf(record.topic(), new NewRecord(record.key(), record.value(), record.headers()))
        .key();
  }

  private static <T, U> CompletableFuture<U> unwrap(
      CompletableFuture<Result<T>> call, Function<T, U> next) {
    return call.thenApply(
        result ->
            switch (result) {
              case Result.Ok<T>(var value) -> next.apply(value);
              case Result.Failed<T>(var failure) -> throw failure.toException();
            });
  }
}

package dev.keel.client.internal.subscribe;

import dev.keel.client.SubscribeOptions;
import dev.keel.client.Subscriber;
import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.common.KeelException;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.topic.NameRules;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Subscriber}: it waits for the member's join, and hands each call from the application
 * thread to a {@link SubscriptionPoller} on the loop.
 */
public final class KeelSubscriber implements Subscriber {
  private final ClientSession session;
  private final CompletableFuture<Done> ended = new CompletableFuture<>();
  private @Nullable SubscriptionPoller poller;
  private boolean stopRequested;

  private KeelSubscriber(ClientSession session) {
    this.session = session;
  }

  public static Subscriber start(
      ClientSession session,
      CompletableFuture<SubscriptionMember> join,
      SubscribeOptions options,
      AsyncHandler handler,
      @Nullable DeadLetterSender deadLetters,
      PrefetchBudget budget) {
    KeelSubscriber subscription = new KeelSubscriber(session);
    LoopContinuations continuations = new LoopContinuations(session, subscription.ended);
    continuations.after(
        join,
        member ->
            subscription.run(
                new SubscriptionPoller(
                    continuations, member, options, handler, deadLetters, budget)),
        subscription.ended::completeExceptionally);
    return subscription;
  }

  /** Throws a {@link KeelException} unless a subscription with these arguments can work. */
  public static void checkArguments(String group, List<String> topics, SubscribeOptions options) {
    NameRules.require("group", group);
    topics.forEach(topic -> NameRules.requireTopic(topic));
    if (topics.isEmpty()) {
      throw KeelException.refused(ErrorCode.BAD_REQUEST, "Subscribe to at least one topic.");
    }
    if (options.deadLetter() != null && topics.contains(options.deadLetter().topic())) {
      throw KeelException.refused(
          ErrorCode.BAD_REQUEST, "Choose a dead-letter topic that the subscription does not read.");
    }
  }

  @Override
  public void await() {
    try {
      ended.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof KeelException why) {
        // A new exception, so that the stack trace is the caller's and not the loop's.
        throw Failure.of(why).toException();
      }
      throw e;
    }
  }

  @Override
  public CompletableFuture<Done> ended() {
    return ended.copy();
  }

  @Override
  public CompletableFuture<Done> stop() {
    session.execute(
        ended,
        () -> {
          stopRequested = true;
          if (poller != null) {
            poller.stop();
          }
        });
    return ended();
  }

  @Override
  public void close() {
    var unused = stop();
    await();
  }

  private void run(SubscriptionPoller joined) {
    poller = joined;
    if (stopRequested) {
      joined.stop();
    } else {
      joined.start();
    }
  }
}

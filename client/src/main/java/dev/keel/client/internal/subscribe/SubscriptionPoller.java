package dev.keel.client.internal.subscribe;

import dev.keel.client.Delivery;
import dev.keel.client.ReadRecord;
import dev.keel.client.SubscribeOptions;
import dev.keel.common.Done;
import dev.keel.common.KeelException;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.Deferred;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A subscription's state on the client's loop, from its join until it has left the group. */
final class SubscriptionPoller implements KeyedDispatcher.Owner {
  private static final Duration POLL_WAIT = Duration.ofSeconds(10);
  private static final Duration POLL_BACKOFF = Duration.ofSeconds(1);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /**
   * One unhandled record holds back every commit. Polling stops once it is this old, which bounds
   * what would be delivered again, and lets the member's max poll interval run out.
   */
  private static final Duration MAX_UNCOMMITTED_AGE = Duration.ofSeconds(30);

  private enum State {
    RUNNING,
    DRAINING,
    LEAVING
  }

  private final LoopContinuations continuations;
  private final SubscriptionMember member;
  private final boolean skipExpired;
  private final PrefetchWindow window;
  private final HandledCommits commits;
  private final KeyedDispatcher dispatcher;
  private final Deferred progressCheck;
  private State state = State.RUNNING;
  private @Nullable Throwable failure;
  private boolean polling;

  SubscriptionPoller(
      LoopContinuations continuations,
      SubscriptionMember member,
      SubscribeOptions options,
      AsyncHandler handler,
      @Nullable DeadLetterSender deadLetters) {
    this.continuations = continuations;
    this.member = member;
    this.skipExpired = options.skipExpired();
    this.window = new PrefetchWindow(options.concurrency());
    this.commits = new HandledCommits(continuations, member);
    this.dispatcher =
        new KeyedDispatcher(continuations, handler, options.concurrency(), deadLetters, this);
    this.progressCheck = new Deferred(continuations.loop(), this::proceed);
  }

  void start() {
    progressCheck.request();
  }

  void stop() {
    if (state == State.RUNNING) {
      state = State.DRAINING;
      continuations.loop().schedule(DRAIN_TIMEOUT, this::leave);
      progressCheck.request();
    }
  }

  /** The records of a lost session belong to other members now, who may be further on. */
  @Override
  public boolean wants(OpenDelivery delivery) {
    return state != State.LEAVING && member.isCurrent(delivery.cursor);
  }

  @Override
  public boolean mayBegin() {
    return member.isConfirmed();
  }

  /** One key's records may take longer than a poll interval in all, though each is quick. */
  @Override
  public void progressed() {
    member.noteProgress();
  }

  @Override
  public void finished(ReadRecord record, Duration queued) {
    progressed();
    window.remove(record, queued);
    progressCheck.request();
  }

  private void proceed() {
    commits.advance();
    int room = Math.min(window.room(), dispatcher.room());
    if (state == State.DRAINING && window.isEmpty()) {
      leave();
    } else if (state == State.RUNNING
        && !polling
        && room > 0
        && commits.oldestAge().compareTo(MAX_UNCOMMITTED_AGE) < 0) {
      polling = true;
      continuations.after(member.poll(room, POLL_WAIT), this::polled, this::pollFailed);
    }
  }

  /** A delivery that arrives after the stop is not handled, and its cursor never committed. */
  private void polled(Delivery delivery) {
    if (state == State.RUNNING && !delivery.records().isEmpty()) {
      OpenDelivery open = new OpenDelivery(delivery, continuations.loop().nanoTime());
      commits.add(open);
      delivery.records().forEach(window::add);
      dispatcher.add(delivery.records(), open);
    }
    pollAgain();
  }

  private void pollFailed(Throwable thrown) {
    if (state != State.RUNNING) {
      return;
    }
    Failure why = Failure.of((KeelException) thrown);
    if (why.isTransient()) {
      continuations.loop().schedule(POLL_BACKOFF, this::pollAgain);
    } else if (skipExpired && why.code().isSkippable()) {
      continuations.after(member.skipExpired(), done -> pollAgain(), this::pollFailed);
    } else {
      failure = thrown;
      stop();
    }
  }

  private void pollAgain() {
    polling = false;
    progressCheck.request();
  }

  /** A leave that fails is no failure of the subscription: the session then times out. */
  private void leave() {
    if (state != State.LEAVING) {
      state = State.LEAVING;
      commits.advance();
      commits.finish(() -> continuations.after(member.leave(), left -> end(), failed -> end()));
    }
  }

  private void end() {
    if (failure == null) {
      continuations.ended().complete(Done.DONE);
    } else {
      continuations.ended().completeExceptionally(failure);
    }
  }
}

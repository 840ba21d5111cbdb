package dev.keel.client.internal.subscribe;

import dev.keel.client.Delivery;
import dev.keel.client.ReadRecord;
import dev.keel.client.SubscribeOptions;
import dev.keel.common.Done;
import dev.keel.common.KeelException;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.Deferred;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A subscription's state on the client's loop, from its join until it has left the group. */
final class SubscriptionPoller implements KeyedDispatcher.Owner {
  private static final Duration POLL_WAIT = Duration.ofSeconds(10);
  private static final Duration POLL_BACKOFF = Duration.ofSeconds(1);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /**
   * A stop begins no record that is likely to end after this, so that the handlers have returned
   * when it commits.
   */
  private static final Duration LAST_END = Duration.ofSeconds(4);

  private static final Duration TICK = Duration.ofMillis(100);

  /**
   * Polling stops once a record has been tried for this long, which lets the member's max poll
   * interval run out.
   */
  private static final Duration STUCK_AFTER = Duration.ofSeconds(30);

  private enum State {
    RUNNING,
    DRAINING,
    FINISHING,
    LEAVING
  }

  private final LoopContinuations continuations;
  private final SubscriptionMember member;
  private final boolean skipExpired;
  private final PrefetchWindow window;
  private final HandledCommits commits;
  private final KeyedDispatcher dispatcher;
  private final Optional<KeywiseCommits> keywise;
  private final Deferred progressCheck;
  private State state = State.RUNNING;
  private @Nullable Throwable failure;
  private long stoppedNanos;
  private boolean polling;
  private boolean ticking;
  private boolean stuck;

  /** Until a skip is committed, the group counts as stopped. */
  private boolean skipped;

  SubscriptionPoller(
      LoopContinuations continuations,
      SubscriptionMember member,
      SubscribeOptions options,
      AsyncHandler handler,
      @Nullable DeadLetterSender deadLetters,
      PrefetchBudget budget) {
    this.continuations = continuations;
    this.member = member;
    this.skipExpired = options.skipExpired();
    this.window = new PrefetchWindow(options.concurrency(), budget);
    this.commits = new HandledCommits(continuations, member);
    this.dispatcher =
        new KeyedDispatcher(continuations, handler, options.concurrency(), deadLetters, this);
    this.keywise =
        member
            .forPartialCommits()
            .map(consumer -> new KeywiseCommits(continuations, consumer, commits, dispatcher));
    this.progressCheck = new Deferred(continuations.loop(), this::proceed);
  }

  void start() {
    progressCheck.request();
  }

  void stop() {
    if (state == State.RUNNING) {
      state = State.DRAINING;
      stoppedNanos = continuations.loop().nanoTime();
      continuations.loop().schedule(LAST_END, this::beginNoMore);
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
    return state != State.FINISHING && member.isConfirmed();
  }

  /** One key's records may take longer than a poll interval in all, though each is quick. */
  @Override
  public void progressed() {
    member.noteProgress();
  }

  /** The next record is taken to need as long as the last. */
  @Override
  public void handledIn(Duration time) {
    if (state == State.DRAINING
        && time.plusNanos(continuations.loop().nanoTime() - stoppedNanos).compareTo(LAST_END) > 0) {
      beginNoMore();
    }
  }

  @Override
  public void finished(ReadRecord record, Duration queued) {
    progressed();
    window.remove(record, queued);
    progressCheck.request();
  }

  private void proceed() {
    commits.advance();
    int room = window.room(dispatcher.keys());
    if ((state == State.DRAINING && window.isEmpty())
        || (state == State.FINISHING && !dispatcher.isRunning())) {
      leave();
    } else if (state == State.RUNNING && !polling && room > 0 && !stuck) {
      polling = true;
      continuations.after(member.poll(room, POLL_WAIT), this::polled, this::pollFailed);
    }
  }

  /** A delivery that arrives after the stop is not handled, and its cursor never committed. */
  private void polled(Delivery delivery) {
    commits.note(delivery.cursor());
    if (state == State.RUNNING && (skipped || !delivery.records().isEmpty())) {
      skipped = false;
      OpenDelivery open = new OpenDelivery(delivery, continuations.loop().nanoTime());
      commits.add(open);
      delivery.records().forEach(window::add);
      dispatcher.add(delivery.records(), open);
      tickLater();
    }
    pollAgain();
  }

  private void tickLater() {
    if (!ticking && !window.isEmpty()) {
      ticking = true;
      continuations.loop().schedule(TICK, this::tick);
    }
  }

  /** Runs while there are records here, since long queues may leave no reason to poll. */
  private void tick() {
    ticking = false;
    if (state != State.LEAVING) {
      stuck = dispatcher.isStuckSince(continuations.loop().nanoTime() - STUCK_AFTER.toNanos());
      keywise.ifPresent(KeywiseCommits::commitIfDue);
      if (commits.oldestAge().compareTo(KeywiseCommits.PERIOD) >= 0) {
        dispatcher.saturatedBy().ifPresent(member::reportLag);
      }
      progressCheck.request();
      tickLater();
    }
  }

  private void beginNoMore() {
    if (state == State.DRAINING) {
      state = State.FINISHING;
      progressCheck.request();
    }
  }

  private void pollFailed(Throwable thrown) {
    if (state != State.RUNNING) {
      return;
    }
    Failure why = Failure.of((KeelException) thrown);
    if (why.isTransient()) {
      continuations.loop().schedule(POLL_BACKOFF, this::pollAgain);
    } else if (skipExpired && why.code().isSkippable()) {
      continuations.after(
          member.skipExpired(),
          done -> {
            skipped = true;
            pollAgain();
          },
          this::pollFailed);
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
      commits.advance();
      Runnable last =
          () ->
              commits.finish(
                  () -> continuations.after(member.leave(), left -> end(), failed -> end()));
      // This comes first, since records that are no longer wanted would count as handled.
      keywise.ifPresentOrElse(each -> each.commit(accepted -> last.run()), last);
      state = State.LEAVING;
      window.close();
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

package dev.keel.client.internal.group;

import static java.util.Objects.requireNonNull;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.internal.session.CancellableCallback;
import dev.keel.client.internal.session.FutureCallback;
import dev.keel.common.Done;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/** One poll of {@link GroupConsumer#follow}, which hands over its delivery and makes the next. */
final class ContinuousPoll implements CancellableCallback<Delivery> {
  private final ConsumerMembership membership;
  private final int max;
  private final Function<Delivery, Optional<Duration>> handler;
  private final FutureCallback<Done> completion;
  private boolean handled;

  ContinuousPoll(
      ConsumerMembership membership,
      int max,
      Function<Delivery, Optional<Duration>> handler,
      FutureCallback<Done> completion) {
    this.membership = membership;
    this.max = max;
    this.handler = handler;
    this.completion = completion;
  }

  @Override
  public void complete(Result<Delivery> result) {
    if (result instanceof Result.Ok<Delivery>(var delivery) && !completion.isCancelled()) {
      handle(delivery);
    } else {
      completion.complete(result.map(unwanted -> Done.DONE));
    }
  }

  @Override
  public boolean isCancelled() {
    return !handled && completion.isCancelled();
  }

  private void handle(Delivery delivery) {
    handled = true;
    Optional<Duration> wait;
    try {
      wait = requireNonNull(handler.apply(delivery));
    } catch (Throwable thrown) {
      completion.rethrow(thrown);
      return;
    }
    if (wait.isPresent()) {
      membership.poll(max, wait.get(), new ContinuousPoll(membership, max, handler, completion));
    } else {
      completion.ok(Done.DONE);
    }
  }
}

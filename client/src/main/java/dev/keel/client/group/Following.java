package dev.keel.client.group;

import static java.util.Objects.requireNonNull;

import dev.keel.client.session.Recipient;
import dev.keel.client.session.Reply;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Result;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/** One poll of {@link GroupConsumer#follow}, which hands over its delivery and makes the next. */
final class Following implements Recipient<Delivery> {
  private final Participant participant;
  private final int max;
  private final Function<Delivery, Optional<Duration>> handler;
  private final Reply<Done> over;
  private boolean handled;

  Following(
      Participant participant,
      int max,
      Function<Delivery, Optional<Duration>> handler,
      Reply<Done> over) {
    this.participant = participant;
    this.max = max;
    this.handler = handler;
    this.over = over;
  }

  @Override
  public void complete(Result<Delivery> result) {
    if (result instanceof Result.Ok<Delivery>(var delivery) && !over.isAbandoned()) {
      handle(delivery);
    } else {
      over.complete(result.map(unwanted -> Done.DONE));
    }
  }

  @Override
  public boolean isAbandoned() {
    return !handled && over.isAbandoned();
  }

  private void handle(Delivery delivery) {
    handled = true;
    Optional<Duration> wait;
    try {
      wait = requireNonNull(handler.apply(delivery));
    } catch (RuntimeException | Error thrown) {
      over.rethrow(thrown);
      return;
    }
    if (wait.isPresent()) {
      participant.poll(max, wait.get(), new Following(participant, max, handler, over));
    } else {
      over.ok(Done.DONE);
    }
  }
}

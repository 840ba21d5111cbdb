package dev.keel.lab.bench.generator;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.bench.system.Answer;
import dev.keel.lab.bench.system.Clients;
import dev.keel.lab.workload.Arrivals;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The feeds that share one client. They have a thread and a queue of their own, so if the client
 * may block, its events wait here with their clocks running and no other client's are held up.
 */
final class FeedClient implements Stage.Part {
  private record Due(Payloads.Event event, int feed, int bytes) {}

  private final Stage stage;
  private final Map<Integer, Clients.Feed> feeds = new HashMap<>();
  private final BlockingQueue<Due> queue = new LinkedTransferQueue<>();

  /** The events that are queued, or that the thread is offering. */
  private final AtomicInteger handedOver = new AtomicInteger();

  /** When a generator that took no time at all would be back from the library's last call. */
  private long idealNanos = Long.MIN_VALUE;

  FeedClient(Stage stage) {
    this.stage = stage;
  }

  void addFeed(int feed, Clients.Feed producer) {
    feeds.put(feed, producer);
  }

  void enqueue(Arrivals arrival) {
    var event =
        new Payloads.Event(arrival.id(), arrival.topic(), arrival.key(), arrival.intendedNanos());
    if (handedOver.get() == 0 && requireNonNull(feeds.get(arrival.feed())).isReady()) {
      offer(event, arrival.feed(), arrival.bytes());
    } else {
      handedOver.incrementAndGet();
      queue.add(new Due(event, arrival.feed(), arrival.bytes()));
    }
  }

  @Override
  public void play() throws InterruptedException {
    for (Due next = queue.take(); !stage.isOver(); next = queue.take()) {
      offer(next.event(), next.feed(), next.bytes());
      handedOver.decrementAndGet();
    }
  }

  private void offer(Payloads.Event event, int feed, int bytes) {
    byte[] key = stage.payloads.key(event.topic(), event.key());
    byte[] value = stage.payloads.value(event, key, feed, bytes);
    long earliest = Math.max(event.intendedNanos(), idealNanos);
    long offered = stage.clock.now();
    requireNonNull(feeds.get(feed))
        .send(
            stage.cast.topics().get(event.topic()).name(),
            key,
            value,
            answer -> {
              stage.recorder.sent(
                  event.id(),
                  event.topic(),
                  event.key(),
                  offered,
                  offered - earliest,
                  stage.clock.now(),
                  // The audit may have passed by now, and must not be held to this answer.
                  stage.isOver() ? Answer.UNKNOWN : answer);
              stage.answered.increment();
            });
    idealNanos = earliest + (stage.clock.now() - offered);
  }
}

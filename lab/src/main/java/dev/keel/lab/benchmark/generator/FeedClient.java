package dev.keel.lab.benchmark.generator;

import static java.util.Objects.requireNonNull;

import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.workload.Arrivals;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The feeds that share one client. They have a thread and a queue of their own, so if the client
 * may block, its events wait here with their clocks running and no other client's are held up.
 */
final class FeedClient implements GeneratorContext.Part {
  private record Due(Payloads.Event event, int feed, int bytes) {}

  private final GeneratorContext context;
  private final Map<Integer, SystemClients.Feed> feeds = new HashMap<>();
  private final BlockingQueue<Due> queue = new LinkedTransferQueue<>();

  /** The events that are queued, or that the thread is offering. */
  private final AtomicInteger handedOver = new AtomicInteger();

  /** When a generator that took no time at all would be back from the library's last call. */
  private long idealNanos = Long.MIN_VALUE;

  FeedClient(GeneratorContext context) {
    this.context = context;
  }

  void addFeed(int feed, SystemClients.Feed producer) {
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
    for (Due next = queue.take(); !context.isOver(); next = queue.take()) {
      offer(next.event(), next.feed(), next.bytes());
      handedOver.decrementAndGet();
    }
  }

  private void offer(Payloads.Event event, int feed, int bytes) {
    byte[] key = context.payloads.key(event.topic(), event.key());
    byte[] value = context.payloads.value(event, key, feed, bytes);
    long earliest = Math.max(event.intendedNanos(), idealNanos);
    long offered = context.clock.now();
    requireNonNull(feeds.get(feed))
        .send(
            context.population.topics().get(event.topic()).name(),
            key,
            value,
            answer -> {
              context.recorder.sent(
                  event.id(),
                  event.topic(),
                  event.key(),
                  offered,
                  offered - earliest,
                  context.clock.now(),
                  // The audit may have passed by now, and must not be held to this answer.
                  context.isOver() ? CallResult.UNKNOWN : answer);
              context.answered.increment();
            });
    idealNanos = earliest + (context.clock.now() - offered);
  }
}

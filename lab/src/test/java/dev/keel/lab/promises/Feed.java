package dev.keel.lab.promises;

import dev.keel.client.produce.Producer;
import dev.keel.lab.history.Key;
import dev.keel.lab.recording.Recorder;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.Outcome;
import dev.keel.protocol.result.Result;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A producer that goes round all the keys in small bursts, and never waits for an answer. */
final class Feed {
  private static final int LONGEST_BURST = 8;

  private final Recorder recorder;
  private final Producer producer;
  private final String name;
  private final List<Key> keys;
  private final Random random;
  private final Map<Outcome, Long> lastFailed = new ConcurrentHashMap<>();
  private int next;

  Feed(Recorder recorder, Producer producer, List<Key> keys, Random random) {
    this.recorder = recorder;
    this.producer = producer;
    this.name = "feed-" + recorder.now();
    this.keys = keys;
    this.random = random;
  }

  /** Sends some records, perhaps several of one key, and takes the time that the rate allows. */
  void burst(int eventsPerSecond) {
    int count = 1 + random.nextInt(LONGEST_BURST);
    for (int i = 0; i < count; i++) {
      send(keys.get(next));
      next = (next + Math.min(1, random.nextInt(4))) % keys.size();
    }
    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(count) / eventsPerSecond);
  }

  /** Sends one record of each key, and waits for the answers. */
  void round() {
    keys.forEach(this::send);
    flush();
  }

  void flush() {
    Await.answer(producer.flush());
  }

  /** Whether a record that was sent after a time has failed in this way. */
  boolean hasFailed(Outcome outcome, long time) {
    return lastFailed.getOrDefault(outcome, time) > time;
  }

  private void send(Key key) {
    long now = recorder.now();
    var unused =
        recorder
            .produce(name, producer, Frontier.stamp(key, now))
            .thenAccept(
                result -> {
                  if (result instanceof Result.Failed<Done>(var failure)) {
                    lastFailed.merge(failure.outcome(), now, Math::max);
                  }
                });
  }
}

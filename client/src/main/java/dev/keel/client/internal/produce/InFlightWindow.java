package dev.keel.client.internal.produce;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.DataRequest.Produce;
import dev.keel.runtime.Deferred;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Congestion control for a client's produce requests to one broker. The window halves when the
 * broker is overloaded or slow, and grows while it keeps up. So under overload records wait in
 * their {@link ProducePipeline}s, where they form larger batches and cost the broker nothing, and
 * other requests do not queue behind them.
 */
final class InFlightWindow {
  private static final long MIN_WINDOW_BYTES = 4 << 10;
  private static final long INITIAL_WINDOW_BYTES = 2 << 20;
  private static final long MAX_WINDOW_BYTES = 32 << 20;
  private static final int MIN_BATCH_BYTES = 16 << 10;
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** What a batch costs a broker, however little it holds. */
  private static final int OVERHEAD_BYTES = 1 << 10;

  private static final Duration CONGESTED_FOR = Duration.ofSeconds(3);

  private static final Duration SLOW_RESPONSE = Duration.ofSeconds(1);

  /**
   * Half of the wait at which a broker refuses. Beyond it the window grows by a sixteenth in a
   * round trip, and not by half, so that it overshoots little. It still grows, as the path may just
   * be long.
   */
  private static final Duration PROMPT_RESPONSE = Duration.ofMillis(250);

  private final ClientSession session;
  private final DiskId broker;
  private final Deferred sending;
  private final SequencedSet<ProducePipeline> ready = new LinkedHashSet<>();
  private long windowBytes = INITIAL_WINDOW_BYTES;
  private long inFlightBytes;
  private long halvings;
  private boolean everRefused;
  private long refusedNanos;
  private int refusals;
  private boolean paused;

  InFlightWindow(ClientSession session, DiskId broker) {
    this.session = session;
    this.broker = broker;
    this.sending = new Deferred(session.loop(), this::sendReady);
  }

  /** Queues the pipeline to send a batch, in round-robin order. */
  void enqueue(ProducePipeline pipeline) {
    ready.add(pipeline);
    sending.request();
  }

  void send(Produce batch, Callback<Produce.Appended> done) {
    int weight = batch.records().length() + OVERHEAD_BYTES;
    long sentNanos = session.loop().nanoTime();
    long halvingsBefore = halvings;
    inFlightBytes += weight;
    session
        .connections()
        .call(
            broker,
            batch,
            result -> {
              // What was sent before the last halving says nothing of the present window.
              if (halvings == halvingsBefore) {
                adjust(result, weight, session.loop().nanoTime() - sentNanos);
              } else if (result instanceof Result.Ok) {
                // But the broker is storing, so a probe would leave it idle for a round trip.
                refusals = 0;
              }
              inFlightBytes -= weight;
              done.complete(result);
              if (!ready.isEmpty()) {
                sending.request();
              }
            });
  }

  /** Whether the broker has refused nothing as overloaded for a while. */
  boolean isUncongested() {
    return !everRefused || session.loop().nanoTime() - refusedNanos > CONGESTED_FOR.toNanos();
  }

  private void sendReady() {
    // After a refusal only a small batch or two go ahead, so that little is sent in vain.
    long limitBytes = refusals > 0 ? 1 : windowBytes;
    if (refusals > 1 && !paused && inFlightBytes == 0 && ready.size() > 1) {
      sendLongestWaiting();
      limitBytes += inFlightBytes;
    }
    while (!paused && inFlightBytes < limitBytes && !ready.isEmpty()) {
      ready.removeFirst().sendBatch(Math.clamp(limitBytes, MIN_BATCH_BYTES, MAX_BATCH_BYTES));
    }
  }

  /**
   * When even a single batch is refused, the broker seldom has capacity, and round-robin could
   * starve a pipeline. A round-robin batch still follows, since this pipeline may be refused for a
   * reason of its own.
   */
  private void sendLongestWaiting() {
    long now = session.loop().nanoTime();
    ProducePipeline longest =
        Collections.max(ready, Comparator.comparingLong(pipeline -> pipeline.waitNanos(now)));
    ready.remove(longest);
    longest.sendBatch(MIN_BATCH_BYTES);
  }

  private void adjust(Result<?> result, long weight, long tookNanos) {
    if (result instanceof Result.Failed<?>(var failure)) {
      if (failure.code() == ErrorCode.OVERLOADED && !paused) {
        if (refusals == 0) {
          halve();
        }
        pause();
      }
      return;
    }
    refusals = 0;
    if (tookNanos > SLOW_RESPONSE.toNanos()) {
      halve();
    } else if (2 * inFlightBytes >= windowBytes) {
      long growth = tookNanos < PROMPT_RESPONSE.toNanos() ? weight / 2 : weight / 16;
      windowBytes = Math.min(windowBytes + growth, MAX_WINDOW_BYTES);
    }
  }

  private void halve() {
    halvings++;
    windowBytes = Math.max(Math.min(windowBytes, inFlightBytes) / 2, MIN_WINDOW_BYTES);
  }

  private void pause() {
    paused = true;
    everRefused = true;
    refusedNanos = session.loop().nanoTime();
    session
        .retries()
        .after(
            ++refusals + 2,
            () -> {
              paused = false;
              sending.request();
            });
  }
}

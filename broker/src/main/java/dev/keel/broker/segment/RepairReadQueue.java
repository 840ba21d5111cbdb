package dev.keel.broker.segment;

import dev.keel.broker.limits.MessageSizes;
import dev.keel.broker.limits.RequestWaits;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.wire.DataRequest.ReadCopy;
import dev.keel.runtime.Loop;
import dev.keel.storage.SegmentStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Serves reads of this broker's copies to replicas that are completing theirs. After a loss,
 * hundreds may read from the same few brokers, so reads that are not urgent are queued and
 * rate-limited.
 *
 * <p>The queue is bounded by time, since a read of small batches takes ten times as long as one of
 * large batches. A read served after its request had timed out would be wasted, and with enough
 * requesters every read would be. The wait also keeps refused requesters from retrying often.
 */
final class RepairReadQueue {

  /** This only bounds memory: each broker has a few requests out, so 4,000 brokers fit. */
  private static final int MAX_WAITING = 32_768;

  private static final Failure OVERLOADED =
      Failure.refused(ErrorCode.OVERLOADED, "Too many replicas are copying from this one.");

  private record QueuedRead(ReadCopy request, Callback<ReadCopy.Batches> done, long askedNanos) {}

  private final Loop loop;
  private final SegmentStore store;
  private final RepairRateLimiter rateLimiter;
  private final Deque<QueuedRead> queue = new ArrayDeque<>();

  RepairReadQueue(DataContext context) {
    this.loop = context.loop();
    this.store = context.store();
    this.rateLimiter = new RepairRateLimiter(loop);
  }

  void submit(ReadCopy request, Callback<ReadCopy.Batches> done) {
    if (request.urgent()) {
      read(request, done);
    } else if (queue.size() >= MAX_WAITING) {
      done.fail(OVERLOADED);
    } else {
      queue.add(new QueuedRead(request, done, loop.nanoTime()));
      if (queue.size() == 1) {
        serveFirst();
      }
    }
  }

  private void serveFirst() {
    QueuedRead queuedRead = queue.element();
    read(
        queuedRead.request(),
        result -> {
          queuedRead.done().complete(result);
          rateLimiter.after(
              result instanceof Result.Ok<ReadCopy.Batches>(var reply)
                  ? reply.batches()
                  : List.of(),
              this::serveNext);
        });
  }

  private void serveNext() {
    queue.remove();
    long oldestNanos = loop.nanoTime() - RequestWaits.REPAIR_READ_QUEUE.toNanos();
    while (!queue.isEmpty() && queue.element().askedNanos() < oldestNanos) {
      queue.remove().done().fail(OVERLOADED);
    }
    if (!queue.isEmpty()) {
      serveFirst();
    }
  }

  private void read(ReadCopy request, Callback<ReadCopy.Batches> done) {
    store.read(
        request.segment(),
        request.from(),
        request.until(),
        Math.clamp(request.maxBytes(), 1, MessageSizes.REPAIR_READ_BYTES),
        result ->
            done.complete(
                result.map(
                    batches ->
                        new ReadCopy.Batches(batches, store.descriptor(request.segment())))));
  }
}

package dev.keel.runtime.rpc;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Admission control that is fair among connections. Each turn of a loop admits a bounded weight of
 * work, so turns stay short under any load. The rest is queued per connection, in order, and
 * connections are served round-robin. Work that has waited too long is refused, which costs far
 * less than doing it. The {@link RpcServer}'s bound on calls in progress bounds the queues.
 */
public final class FairQueue {
  private static final Failure BUSY =
      Failure.refused(
          ErrorCode.OVERLOADED, "The broker is asked for more than it can do: slow down.");

  private record Waiting(long sinceNanos, int weight, Callback<?> done, Runnable work) {}

  private final Loop loop;
  private final long weightPerTurn;
  private final long maxWaitNanos;
  private final SequencedMap<ServerConnection, Deque<Waiting>> waiting = new LinkedHashMap<>();
  private long admittedWeight;
  private int pauses;
  private boolean stalled;

  public FairQueue(Loop loop, long weightPerTurn, Duration maxWait) {
    this.loop = loop;
    this.weightPerTurn = weightPerTurn;
    this.maxWaitNanos = maxWait.toNanos();
  }

  /** Runs {@code work}, now or in a later turn; or else refuses {@code done}. */
  public void submit(ServerConnection caller, int weight, Callback<?> done, Runnable work) {
    if (waiting.isEmpty() && admittedWeight < weightPerTurn && pauses == 0) {
      admittedWeight += weight;
      work.run();
      return;
    }
    if (waiting.isEmpty()) {
      loop.execute(this::nextTurn);
    }
    waiting
        .computeIfAbsent(caller, unused -> new ArrayDeque<>())
        .add(new Waiting(loop.nanoTime(), weight, done, work));
  }

  /** Admits nothing until {@link #resume} has been called as often. */
  public void pause() {
    pauses++;
  }

  public void resume() {
    if (--pauses == 0 && stalled) {
      stalled = false;
      loop.execute(this::nextTurn);
    }
  }

  private void nextTurn() {
    if (pauses > 0) {
      stalled = true;
      return;
    }
    long now = loop.nanoTime();
    admittedWeight = 0;
    while (!waiting.isEmpty() && admittedWeight < weightPerTurn) {
      Map.Entry<ServerConnection, Deque<Waiting>> first = waiting.pollFirstEntry();
      Deque<Waiting> queue = first.getValue();
      Waiting next = queue.remove();
      // A caller is never refused its oldest, so that each gets something done in every rotation.
      admittedWeight += next.weight();
      next.work().run();
      while (!queue.isEmpty() && now - queue.element().sinceNanos() > maxWaitNanos) {
        queue.remove().done().fail(BUSY);
      }
      if (!queue.isEmpty()) {
        waiting.putLast(first.getKey(), queue);
      }
    }
    if (!waiting.isEmpty()) {
      loop.execute(this::nextTurn);
    }
  }
}

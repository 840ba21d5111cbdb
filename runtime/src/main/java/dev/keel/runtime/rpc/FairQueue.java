package dev.keel.runtime.rpc;

import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Lets only so much of one kind of work into each turn of a loop, so that however much is offered,
 * turns stay short and everything else is served promptly. The rest waits, each caller's in its
 * order and the callers in rotation. What has waited too long is refused, which costs far less than
 * doing it. The {@link RpcServer}'s bound on calls in progress is the bound on what waits.
 */
public final class FairQueue {
  private static final Failure BUSY =
      Failure.refused(
          ErrorCode.OVERLOADED, "The broker is asked for more than it can do: slow down.");

  private record Waiting(long sinceNanos, int weight, Callback<?> done, Runnable work) {}

  private final Loop loop;
  private final long weightATurn;
  private final long patienceNanos;
  private final SequencedMap<ServerConnection, Deque<Waiting>> waiting = new LinkedHashMap<>();
  private long passed;
  private int bars;
  private boolean standingStill;

  public FairQueue(Loop loop, long weightATurn, Duration patience) {
    this.loop = loop;
    this.weightATurn = weightATurn;
    this.patienceNanos = patience.toNanos();
  }

  /** Runs {@code work}, now or in a later turn; or else refuses {@code done}. */
  public void pass(ServerConnection caller, int weight, Callback<?> done, Runnable work) {
    if (waiting.isEmpty() && passed < weightATurn && bars == 0) {
      passed += weight;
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

  /** Lets nothing pass until {@link #unbar} has been called as often. */
  public void bar() {
    bars++;
  }

  public void unbar() {
    if (--bars == 0 && standingStill) {
      standingStill = false;
      loop.execute(this::nextTurn);
    }
  }

  private void nextTurn() {
    if (bars > 0) {
      standingStill = true;
      return;
    }
    long now = loop.nanoTime();
    passed = 0;
    while (!waiting.isEmpty() && passed < weightATurn) {
      Map.Entry<ServerConnection, Deque<Waiting>> first = waiting.pollFirstEntry();
      Deque<Waiting> its = first.getValue();
      Waiting next = its.remove();
      // A caller is never refused its oldest, so that each gets something done in every rotation.
      passed += next.weight();
      next.work().run();
      while (!its.isEmpty() && now - its.element().sinceNanos() > patienceNanos) {
        its.remove().done().fail(BUSY);
      }
      if (!its.isEmpty()) {
        waiting.putLast(first.getKey(), its);
      }
    }
    if (!waiting.isEmpty()) {
      loop.execute(this::nextTurn);
    }
  }
}

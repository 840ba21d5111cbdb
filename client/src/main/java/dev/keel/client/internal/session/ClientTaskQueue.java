package dev.keel.client.internal.session;

import dev.keel.runtime.Loop;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Carries tasks from any thread to the loop. They wait here and not in the loop's own queue, which
 * is dropped when the loop ends; so each is either run or refused.
 */
final class ClientTaskQueue {
  private record Task(CompletableFuture<?> future, Runnable task) {}

  private final Loop loop;
  private final Queue<Task> waiting = new ConcurrentLinkedQueue<>();
  private final Runnable runOne = this::runOne;
  private volatile boolean closed;

  ClientTaskQueue(Loop loop) {
    this.loop = loop;
  }

  void add(CompletableFuture<?> future, Runnable task) {
    // Added first: either this thread sees that it is closed, or the closing one sees the task.
    waiting.add(new Task(future, task));
    if (closed) {
      refuseAll();
    } else {
      loop.execute(runOne);
    }
  }

  void close() {
    closed = true;
    refuseAll();
  }

  private void runOne() {
    Task next = closed ? null : waiting.poll();
    if (next != null) {
      next.task().run();
    }
  }

  private void refuseAll() {
    for (Task next = waiting.poll(); next != null; next = waiting.poll()) {
      next.future().completeExceptionally(ClientSession.CLOSED.toException());
    }
  }
}

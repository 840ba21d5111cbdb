package dev.keel.lab.promises;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Threads that each repeat a step until they are stopped together. */
final class Crew {
  private final List<CompletableFuture<Void>> workers = new CopyOnWriteArrayList<>();
  private volatile boolean working = true;

  void repeat(Runnable step) {
    Runnable work =
        () -> {
          while (working) {
            step.run();
          }
        };
    workers.add(CompletableFuture.runAsync(work, Thread::startVirtualThread));
  }

  /** Throws whatever has ended a worker early. */
  void check() {
    workers.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
  }

  void dismiss() {
    working = false;
  }

  void finish() {
    dismiss();
    workers.forEach(Await::answer);
  }
}

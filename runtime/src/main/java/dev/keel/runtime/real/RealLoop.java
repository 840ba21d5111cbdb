package dev.keel.runtime.real;

import dev.keel.protocol.Invariant;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** One thread, which both polls its sockets and runs the logic that they feed. */
final class RealLoop implements Loop {
  /** Tasks that defer each other for longer than this go on after a look at the sockets. */
  private static final int DEFERRED_ROUNDS_PER_TURN = 64;

  private final Fuse fuse;
  private final boolean porter;
  private final EventLoop netty;
  private final RandomGenerator random = new SplittableRandom();
  private final Queue<Runnable> deferred = new ArrayDeque<>();
  private final Queue<Runnable> writes = new ArrayDeque<>();
  private final Queue<Outlet> unflushed = new ArrayDeque<>();
  private final Map<RealLoop, Ferry> ferries = new HashMap<>();
  private final Breather breather = new Breather();
  private final Calendar calendar = new Calendar(this);
  private boolean lastTurn;
  private boolean stopped;

  /** A {@code porter} only serves the sockets of other loops. */
  RealLoop(ThreadFactory threads, Fuse fuse, boolean porter) {
    this.fuse = fuse;
    this.porter = porter;
    this.netty = new TurnTaker(threads, this::endTurn);
  }

  @Override
  public void execute(Runnable task) {
    submit(
        isCurrent()
            ? () -> run(task)
            : () -> {
              noteWork();
              run(task);
            });
  }

  @Override
  public void defer(Runnable task) {
    checkCurrent();
    deferred.add(task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    checkCurrent();
    long nanos = TimeUnit.NANOSECONDS.convert(delay);
    return nanos < Calendar.SHORTEST_NANOS
        ? scheduleExactly(nanos, task)
        : calendar.schedule(nanos, task);
  }

  Timer scheduleExactly(long nanos, Runnable task) {
    Future<?> timer = netty.schedule(() -> run(task), nanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  EventLoop netty() {
    return netty;
  }

  boolean isCurrent() {
    return netty.inEventLoop();
  }

  void checkCurrent() {
    Invariant.check(isCurrent(), "a loop and its connections are used only on that loop");
  }

  /** Runs {@code task} now. All of Keel's code is entered from Netty's through here. */
  void run(Runnable task) {
    if (!stopped) {
      fuse.run(task);
    }
  }

  /**
   * Runs {@code task} now, if it is for this loop, and otherwise sends it off when this turn ends.
   */
  void post(RealLoop destination, Runnable task) {
    if (destination.equals(this)) {
      run(task);
    } else {
      ferries.computeIfAbsent(destination, Ferry::new).add(task);
    }
  }

  /** Counts a frame that was read, or a task that came from another thread. */
  void noteWork() {
    breather.noteFrame();
  }

  void fail(Throwable cause) {
    fuse.blow(cause);
  }

  /** Runs {@code write} last in this turn, when every frame of the turn has been queued. */
  void writeLater(Runnable write) {
    writes.add(write);
  }

  /** Flushes {@code outlet} after that, and after other loops have been sent their work. */
  void flushLater(Outlet outlet) {
    unflushed.add(outlet);
  }

  void stop() {
    submit(() -> lastTurn = true);
  }

  void awaitStop(Duration patience) {
    netty.terminationFuture().awaitUninterruptibly(patience.toMillis());
  }

  private void submit(Runnable task) {
    try {
      netty.execute(task);
    } catch (RejectedExecutionException closed) {
      // The host has closed. Its tasks are lost, as they are when a process ends.
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // awaitStop waits for the same future.
  private void endTurn() {
    for (int round = 0; round < DEFERRED_ROUNDS_PER_TURN && !deferred.isEmpty(); round++) {
      runWaiting(deferred);
    }
    runWaiting(writes);
    ferries.values().forEach(ferry -> ferry.cross(porter));
    run(this::flushOutlets);
    if (lastTurn) {
      stopped = true;
      netty.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    } else if (!deferred.isEmpty()) {
      // A loop with a task to run does not sleep.
      submit(() -> {});
    } else {
      breather.endTurn();
    }
  }

  private void flushOutlets() {
    while (!unflushed.isEmpty()) {
      unflushed.remove().flush();
    }
  }

  private void runWaiting(Queue<Runnable> tasks) {
    for (int left = tasks.size(); left > 0; left--) {
      run(tasks.remove());
    }
  }
}

package dev.keel.runtime.real;

import dev.keel.protocol.Invariant;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Plane;
import dev.keel.runtime.Timer;
import io.netty.channel.Channel;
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
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** A loop on one real thread, which both polls its sockets and runs the logic that they feed. */
final class RealLoop implements Loop {
  /** Tasks that defer each other for longer than this go on after a look at the sockets. */
  private static final int DEFERRED_ROUNDS_PER_TURN = 64;

  /** Zero but in a test that runs brokers on old directories, at the time when those were made. */
  private static final long CLOCK_OFFSET_MILLIS = Long.getLong("keel.clockOffsetMillis", 0);

  private final FatalErrorLatch fatalErrorLatch;
  private final boolean ioThread;
  private final HostObserver observer;
  private final LongConsumer turnTimes;
  private final EventLoop netty;
  private final RandomGenerator random = new SplittableRandom();
  private final Queue<Runnable> deferred = new ArrayDeque<>();
  private final Queue<Runnable> writes = new ArrayDeque<>();
  private final Queue<SocketWriter> unflushed = new ArrayDeque<>();
  private final Map<RealLoop, HandoffQueue> handoffs = new HashMap<>();
  private final TurnLinger linger = new TurnLinger();
  private final TimerWheel timerWheel = new TimerWheel(this);
  private volatile boolean inTurn;
  private volatile long turnBeganNanos;
  private boolean lastTurn;
  private boolean stopped;

  /** A {@code ioThread} only serves the sockets of other loops. */
  RealLoop(
      ThreadFactory threads,
      FatalErrorLatch fatalErrorLatch,
      boolean ioThread,
      HostObserver observer,
      LongConsumer turnTimes) {
    this.observer = observer;
    this.turnTimes = turnTimes;
    this.fatalErrorLatch = fatalErrorLatch;
    this.ioThread = ioThread;
    this.netty = new TurnBasedEventLoop(threads, this::endTurn);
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
    return nanos < TimerWheel.SHORTEST_NANOS
        ? scheduleExactly(nanos, task)
        : timerWheel.schedule(nanos, task);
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
    return System.currentTimeMillis() + CLOCK_OFFSET_MILLIS;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Duration busyFor() {
    long now = System.nanoTime();
    return Duration.ofNanos(inTurn ? Math.max(0, now - turnBeganNanos) : 0);
  }

  EventLoop netty() {
    return netty;
  }

  HostObserver observer() {
    return observer;
  }

  /** Counts a socket as open, until it closes. */
  void countConnection(Channel socket, Plane plane, boolean inbound) {
    observer.connectionsChanged(plane, inbound, 1);
    socket.closeFuture().addListener(closed -> observer.connectionsChanged(plane, inbound, -1));
  }

  boolean isCurrent() {
    return netty.inEventLoop();
  }

  void checkCurrent() {
    Invariant.check(isCurrent(), "a loop and its connections are used only on that loop");
  }

  /** Runs {@code task} now. All of Keel's code is entered from Netty's through here. */
  void run(Runnable task) {
    if (!inTurn) {
      turnBeganNanos = System.nanoTime();
      inTurn = true;
    }
    if (!stopped) {
      fatalErrorLatch.run(task);
    }
  }

  /**
   * Runs {@code task} now, if it is for this loop, and otherwise sends it off when this turn ends.
   */
  void post(RealLoop destination, Runnable task) {
    if (destination.equals(this)) {
      run(task);
    } else {
      handoffs.computeIfAbsent(destination, HandoffQueue::new).add(task);
    }
  }

  /** Counts the memory of input that was posted. It blocks while too much waits for that loop. */
  void notePostedInput(RealLoop destination, int bytes) {
    HandoffQueue handoff = handoffs.get(destination);
    if (handoff != null) {
      handoff.noteInput(bytes);
    }
  }

  /** Counts a frame that was read, or a task that came from another thread. */
  void noteWork() {
    linger.noteFrame();
  }

  void fail(Throwable cause) {
    fatalErrorLatch.trip(cause);
  }

  /** Runs {@code write} last in this turn, when every frame of the turn has been queued. */
  void writeLater(Runnable write) {
    writes.add(write);
  }

  /** Flushes {@code socketWriter} after that, and after other loops have been sent their work. */
  void flushLater(SocketWriter socketWriter) {
    unflushed.add(socketWriter);
  }

  void stop() {
    submit(() -> lastTurn = true);
  }

  void awaitStop(Duration timeout) {
    netty.terminationFuture().awaitUninterruptibly(timeout.toMillis());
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
    handoffs.values().forEach(handoff -> handoff.flush(ioThread));
    run(this::flushSockets);
    inTurn = false;
    turnTimes.accept(System.nanoTime() - turnBeganNanos);
    if (lastTurn) {
      stopped = true;
      netty.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    } else if (!deferred.isEmpty()) {
      // A loop with a task to run does not sleep.
      submit(() -> {});
    } else {
      linger.endTurn();
    }
  }

  private void flushSockets() {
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

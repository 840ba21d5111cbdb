package dev.keel.simulator;

import dev.keel.runtime.Loop;
import dev.keel.runtime.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A loop that works in turns: first the tasks that were ready when the turn began, then all that
 * they deferred. A task that blocks runs ahead of the world, and the turn goes on once the world
 * has caught up.
 */
final class SimulatedLoop implements Loop {
  /** Waking takes a moment, so that loops race differently in each seed, and work forms batches. */
  private static final Latency WAKING = Latency.micros(1, 20);

  /** How often, at most, a timer looks again at a clock that is slow or has stopped. */
  private static final long RECHECK_NANOS = 1_000_000;

  private final String name;
  private final SimulatedHost host;
  private final Timeline timeline;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> ready = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
  private int leftInTurn;
  private long turn;
  private boolean awake;
  private long blockedUntilNanos;
  private long lastReadingNanos;
  private int pendingTimers;

  SimulatedLoop(String name, SimulatedHost host, Timeline timeline) {
    this.name = name;
    this.host = host;
    this.timeline = timeline;
    this.random = timeline.random().split();
  }

  @Override
  public void execute(Runnable task) {
    timeline.inCallersTime(() -> enqueue(task));
  }

  @Override
  public void defer(Runnable task) {
    checkCaller();
    deferred.add(task);
    wake();
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    checkCaller();
    long delayNanos = Math.max(0, delay.toNanos());
    var simulatedTimer =
        new SimulatedTimer(task, machine().clock().readingAt(nowNanos()) + delayNanos);
    timeline.at(nowNanos() + machine().clock().leastWaitNanos(delayNanos), simulatedTimer::comeDue);
    pendingTimers++;
    return simulatedTimer;
  }

  @Override
  public long nanoTime() {
    return host.clockOffsetNanos() + readClock();
  }

  @Override
  public long monotonicMillis() {
    return Loop.super.monotonicMillis() + machine().clock().skippedMillis();
  }

  @Override
  public long wallMillis() {
    return machine().clock().wallMillisAt(readClock());
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  String name() {
    return name;
  }

  Machine machine() {
    return host.machine();
  }

  /** A loop that ran ahead may have seen a reading that a slowed clock has yet to reach. */
  private long readClock() {
    lastReadingNanos = Math.max(lastReadingNanos, machine().clock().readingAt(nowNanos()));
    return lastReadingNanos;
  }

  /** This loop's own time, which is ahead of the world's while it is blocked. */
  long nowNanos() {
    return Math.max(timeline.nowNanos(), blockedUntilNanos);
  }

  void blockUntil(long nanos) {
    blockedUntilNanos = nanos;
  }

  /** Blocks the running task while the machine's core does this much work. */
  void spend(Duration cpuTime) {
    if (cpuTime.isPositive()) {
      blockUntil(machine().occupyCore(nowNanos(), cpuTime.toNanos()));
    }
  }

  /** Counts this loop's turns. */
  long turn() {
    return turn;
  }

  boolean isAlive() {
    return host.isAlive();
  }

  int pendingTimers() {
    return pendingTimers;
  }

  /** Catches what would be a data race on real threads. A test may call from outside any loop. */
  void checkCaller() {
    SimulatedLoop caller = timeline.running();
    if (caller != null && caller != this) {
      throw new IllegalStateException(caller.name + " touched what belongs to " + name + ".");
    }
  }

  void enqueue(Runnable task) {
    if (isAlive()) {
      ready.add(task);
      wake();
    }
  }

  void wake() {
    if (!awake && !(ready.isEmpty() && deferred.isEmpty())) {
      awake = true;
      timeline.at(nowNanos() + WAKING.drawNanos(timeline.random()), this::beginTurn);
    }
  }

  private void beginTurn() {
    turn++;
    leftInTurn = ready.size();
    continueTurn();
  }

  private void continueTurn() {
    while (isAlive() && !host.isPaused()) {
      if (blockedUntilNanos > timeline.nowNanos()) {
        timeline.at(blockedUntilNanos, this::continueTurn);
        return;
      }
      Runnable task = nextInTurn();
      if (task == null) {
        awake = false;
        wake();
        return;
      }
      timeline.trace(name.hashCode());
      if (machine().maxTaskNanos() > 0) {
        blockUntil(nowNanos() + timeline.random().nextLong(machine().maxTaskNanos()));
      }
      timeline.runOn(this, task);
    }
    awake = false;
  }

  private @Nullable Runnable nextInTurn() {
    if (leftInTurn == 0) {
      return deferred.poll();
    }
    leftInTurn--;
    return ready.remove();
  }

  private final class SimulatedTimer implements Timer {
    private final long dueReadingNanos;
    private @Nullable Runnable task;

    SimulatedTimer(Runnable task, long dueReadingNanos) {
      this.dueReadingNanos = dueReadingNanos;
      this.task = task;
    }

    @Override
    public void cancel() {
      checkCaller();
      if (task != null) {
        task = null;
        pendingTimers--;
      }
    }

    void comeDue() {
      if (task == null || !isAlive()) {
        return;
      }
      Clock clock = machine().clock();
      long leftNanos = dueReadingNanos - clock.readingAt(timeline.nowNanos());
      if (leftNanos <= 0) {
        enqueue(this::fire);
      } else {
        long waitNanos = Math.max(RECHECK_NANOS, clock.leastWaitNanos(leftNanos));
        timeline.at(timeline.nowNanos() + waitNanos, this::comeDue);
      }
    }

    private void fire() {
      Runnable due = task;
      if (due != null) {
        cancel();
        due.run();
      }
    }
  }
}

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

  private static final long FIRST_WALL_MILLIS = 1_800_000_000_000L;

  private final String name;
  private final SimulatedHost host;
  private final Timeline timeline;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> ready = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
  private int leftInTurn;
  private boolean awake;
  private long blockedUntilNanos;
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
    var alarm = new Alarm(task);
    timeline.at(nowNanos() + Math.max(0, delay.toNanos()), alarm::comeDue);
    pendingTimers++;
    return alarm;
  }

  @Override
  public long nanoTime() {
    return host.clockOffsetNanos() + nowNanos();
  }

  @Override
  public long wallMillis() {
    return FIRST_WALL_MILLIS + nowNanos() / 1_000_000;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  /** This loop's own time, which is ahead of the world's while it is blocked. */
  long nowNanos() {
    return Math.max(timeline.nowNanos(), blockedUntilNanos);
  }

  void blockUntil(long nanos) {
    blockedUntilNanos = nanos;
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

  private final class Alarm implements Timer {
    private @Nullable Runnable task;

    Alarm(Runnable task) {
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
      if (task != null) {
        enqueue(this::ring);
      }
    }

    private void ring() {
      Runnable due = task;
      if (due != null) {
        cancel();
        due.run();
      }
    }
  }
}

package dev.keel.simulator;

import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A deterministic simulation of many machines, on the caller's thread. Time passes only inside the
 * run methods.
 */
public final class World {
  /** The most that {@link #losePackets} delays a frame. */
  public static final Duration MAX_RETRANSMISSION_DELAY =
      Duration.ofNanos(NetworkCard.FIRST_RETRANSMISSION_NANOS << NetworkCard.MAX_RETRANSMISSIONS);

  private static final Duration DEFAULT_LIMIT = Duration.ofMinutes(1);

  private final long seed;
  private final Timeline timeline;
  private final Fabric fabric;
  private final RandomGenerator random;

  public World(long seed) {
    this.seed = seed;
    this.timeline = new Timeline(seed);
    this.fabric = new Fabric(timeline);
    this.random = timeline.random().split();
  }

  /** Adds a machine with an empty disk and no process. Addresses reach it by {@code name}. */
  public Machine addMachine(String name) {
    return new Machine(name, timeline, fabric);
  }

  /** The time since the world began. */
  public Duration now() {
    return Duration.ofNanos(timeline.nowNanos());
  }

  /** The true time of day, which a clock shows unless it has a fault. */
  public long wallMillis() {
    return Clock.FIRST_WALL_MILLIS + now().toMillis();
  }

  /** Randomness for the test's own choices. */
  public RandomGenerator random() {
    return random;
  }

  /** A digest of the run so far: when each task ran and on which loop, and each frame's bytes. */
  public long traceHash() {
    return timeline.traceHash();
  }

  /** Does {@code action} later, outside every loop: the way to plan a fault or a restart. */
  public void after(Duration delay, Runnable action) {
    timeline.at(timeline.nowNanos() + delay.toNanos(), action);
  }

  public void runFor(Duration duration) {
    run(() -> false, duration);
  }

  /** Runs until {@code condition} holds, for a simulated minute at most. */
  public void runUntil(BooleanSupplier condition) {
    runUntil(condition, DEFAULT_LIMIT);
  }

  /**
   * Runs until {@code condition} holds. The condition sees what a task did to memory as soon as the
   * task has begun, while its disk calls may still lie ahead. To wait for those, have the task
   * report through {@link Loop#execute}.
   *
   * @throws AssertionError if it does not hold within {@code limit}
   */
  public void runUntil(BooleanSupplier condition, Duration limit) {
    if (!run(condition, limit)) {
      throw new AssertionError("Seed " + seed + ": still waiting after " + limit + ".");
    }
  }

  private boolean run(BooleanSupplier condition, Duration limit) {
    long deadlineNanos = timeline.nowNanos() + limit.toNanos();
    try {
      while (!condition.getAsBoolean()) {
        if (!timeline.step(deadlineNanos)) {
          return condition.getAsBoolean();
        }
      }
      return true;
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("Seed " + seed + " failed at " + now() + ": " + e, e);
    }
  }

  /** Cuts every path between the two sides, both ways, on top of any earlier cuts. */
  public void partition(Collection<Machine> sideA, Collection<Machine> sideB) {
    for (Machine a : sideA) {
      for (Machine b : sideB) {
        cut(a, b);
        cut(b, a);
      }
    }
  }

  /** Holds the frames that go one way, until {@link #heal}. A machine always reaches itself. */
  public void cut(Machine from, Machine to) {
    from.card().cutFrom(to.card());
  }

  /** An MTU black hole, one way: holds a longer frame, and all behind it, until {@link #heal}. */
  public void dropPacketsOver(int bytes, Machine from, Machine to) {
    from.card().limitFrames(to.card(), bytes);
  }

  /** Ends one {@link #cut}. */
  public void restorePath(Machine from, Machine to) {
    from.card().restorePath(to.card());
    fabric.retryStalled();
  }

  /** Ends every cut. The frames that were held arrive, in order. */
  public void heal() {
    fabric.heal();
  }

  /** Resets the connections between two machines: both ends hear, and frames in flight are lost. */
  public void breakConnections(Machine a, Machine b) {
    a.card().breakConnectionsTo(b.card());
    b.card().breakConnectionsTo(a.card());
  }

  /** Sets how long a frame takes where nothing else has been set. */
  public void setUsualLatency(Duration least, Duration most) {
    fabric.setUsualLatency(new Latency(least.toNanos(), most.toNanos()));
  }

  /** Sets how long a frame takes between two machines, each way. */
  public void setLatency(Machine a, Machine b, Duration least, Duration most) {
    var latency = new Latency(least.toNanos(), most.toNanos());
    a.card().setLatency(b.card(), latency);
    b.card().setLatency(a.card(), latency);
  }

  /** Loses a share of the packets that go one way. Their frames, and all behind them, come late. */
  public void losePackets(Machine from, Machine to, double share) {
    from.card().setLoss(to.card(), share);
  }

  /** Ends a {@link #setLatency}. */
  public void restoreLatency(Machine a, Machine b) {
    a.card().restoreLatency(b.card());
    b.card().restoreLatency(a.card());
  }

  /**
   * Shows every frame to {@code listener}, inside the task that sends it: plan faults with {@link
   * #after}.
   */
  public void tap(Consumer<Transmission> listener) {
    fabric.addTap(listener);
  }

  /** The machine and loop whose task is running, if any is. */
  public Optional<String> runningLoop() {
    return Optional.ofNullable(timeline.running()).map(SimulatedLoop::name);
  }

  /** Sets how much each connection between two machines carries, each way. */
  public void setSpeed(Machine a, Machine b, long bytesPerSecond) {
    a.card().setSpeed(b.card(), bytesPerSecond);
    b.card().setSpeed(a.card(), bytesPerSecond);
  }

  /** Ends every {@link #setLatency}, {@link #setSpeed} and {@link #losePackets}. */
  public void clearDelays() {
    fabric.clearDelays();
  }
}

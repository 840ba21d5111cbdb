package dev.keel.simulator;

import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import java.util.ArrayList;
import java.util.List;

/** One process: loops that share a clock, and that pause and die together. */
final class SimulatedHost implements Host {
  /** Far enough either way that code which compares two hosts' clocks, or one with zero, fails. */
  private static final long MAX_CLOCK_OFFSET_NANOS = 1L << 60;

  private final Machine machine;
  private final Timeline timeline;
  private final Network network;
  private final long clockOffsetNanos;
  private final List<SimulatedLoop> loops = new ArrayList<>();
  private boolean alive = true;
  private boolean paused;

  SimulatedHost(Machine machine, Timeline timeline, Network network) {
    this.machine = machine;
    this.timeline = timeline;
    this.network = network;
    this.clockOffsetNanos =
        timeline.random().nextLong(-MAX_CLOCK_OFFSET_NANOS, MAX_CLOCK_OFFSET_NANOS);
  }

  @Override
  public Loop newLoop(String name) {
    var loop = new SimulatedLoop(machine + "/" + name, this, timeline);
    loops.add(loop);
    return loop;
  }

  @Override
  public Network network() {
    return network;
  }

  Machine machine() {
    return machine;
  }

  long clockOffsetNanos() {
    return clockOffsetNanos;
  }

  boolean isAlive() {
    return alive;
  }

  boolean isPaused() {
    return paused;
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    loops.forEach(SimulatedLoop::wake);
  }

  void die() {
    alive = false;
  }

  int pendingTimers() {
    return loops.stream().mapToInt(SimulatedLoop::pendingTimers).sum();
  }
}

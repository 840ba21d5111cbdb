package dev.keel.simulator;

import static dev.keel.protocol.Invariant.check;
import static java.util.Objects.requireNonNull;

import dev.keel.runtime.Disk;
import dev.keel.runtime.Host;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A simulated computer with a disk, which runs one process at a time, and the faults that can be
 * injected into it.
 */
public final class Machine {
  private final String name;
  private final Timeline timeline;
  private final NetworkCard card;
  private final SimulatedDisk disk;
  private final Drive drive;
  private final Clock clock;
  private final SimulatedRunDirectory runDirectory;
  private @Nullable SimulatedHost process;
  private @Nullable Consumer<RuntimeException> crashListener;
  private long maxTaskNanos;
  private NetworkCost networkCost = NetworkCost.FREE;
  private long coreBusyUntilNanos;
  private long coreBusyNanos;

  Machine(String name, Timeline timeline, Fabric fabric) {
    this.name = name;
    this.timeline = timeline;
    this.card = fabric.attach(name);
    var device = new Device(timeline);
    this.disk = new SimulatedDisk(device, timeline.random());
    this.drive = new Drive(this, disk, device, timeline.random());
    this.clock = new Clock(timeline);
    this.runDirectory = new SimulatedRunDirectory(timeline);
  }

  public String name() {
    return name;
  }

  /** Calls made outside any loop take no time. All of a loop's calls block that loop. */
  public Disk disk() {
    return disk;
  }

  public SimulatedRunDirectory runDirectory() {
    return runDirectory;
  }

  public Drive drive() {
    return drive;
  }

  public Clock clock() {
    return clock;
  }

  /** Starts a new process, turning the power on first if it was cut. */
  public Host start() {
    check(process == null, "a machine runs one process at a time");
    card.powerOn();
    process = new SimulatedHost(this, timeline, card);
    return process;
  }

  /** Whether it has a process, paused or not. */
  public boolean isRunning() {
    return process != null;
  }

  public boolean isPaused() {
    return process != null && process.isPaused();
  }

  /**
   * Ends the process as {@code kill -9} does. Peers see its connections close. What it wrote and
   * did not flush can still be read, and can still be lost to a later power cut.
   */
  public void kill() {
    endProcess();
    card.closeAll();
  }

  /**
   * Ends the process, and loses or tears whatever was not flushed. Peers hear nothing. Once the
   * machine has started again, it answers a frame on an old connection by closing it.
   */
  public void cutPower() {
    endProcess();
    card.powerOff();
    disk.losePower();
    runDirectory.replaceAll(Map.of());
  }

  /** Kills the process, if there is one, and empties the disk. */
  public void wipe() {
    kill();
    disk.replaceAll(new TreeMap<>());
  }

  /** Stops the process as SIGSTOP does. Connections are still accepted, and input queues up. */
  public void pause() {
    if (process != null) {
      process.pause();
    }
  }

  /** Wakes a paused process. Every timer that came due meanwhile fires at once. */
  public void resume() {
    if (process != null) {
      process.resume();
    }
  }

  /** Makes each task take up to this long, as on a degraded machine. Zero ends the fault. */
  public void slowTasksBy(Duration most) {
    maxTaskNanos = most.toNanos();
  }

  /**
   * From now on, an exception that escapes a task kills only this machine's process, and the
   * listener hears of it afterwards. Without a listener it ends the whole run.
   */
  public void onCrash(Consumer<RuntimeException> listener) {
    crashListener = listener;
  }

  public void setNetworkCost(NetworkCost cost) {
    networkCost = cost;
  }

  /** How much CPU time its {@link NetworkCost} has taken so far. */
  public Duration networkTime() {
    return Duration.ofNanos(coreBusyNanos);
  }

  public int pendingTimers() {
    return process == null ? 0 : process.pendingTimers();
  }

  public int openFiles() {
    return disk.openFiles();
  }

  /** How much its process holds that the network has yet to take. */
  public long backlogBytes() {
    return card.backlogBytes();
  }

  public int openConnections() {
    return card.openConnections();
  }

  /** How many frames all of this machine's processes have sent. */
  public long framesSent() {
    return card.framesSent();
  }

  /** How many bytes those frames held. */
  public long bytesSent() {
    return card.bytesSent();
  }

  /** How many connections its processes have begun to open. */
  public long dials() {
    return card.dials();
  }

  NetworkCost networkCost() {
    return networkCost;
  }

  /** Queues work for the core, and says when it will be done. */
  long occupyCore(long fromNanos, long nanos) {
    coreBusyNanos += nanos;
    coreBusyUntilNanos = Math.max(coreBusyUntilNanos, fromNanos) + nanos;
    return coreBusyUntilNanos;
  }

  long maxTaskNanos() {
    return maxTaskNanos;
  }

  void crash(RuntimeException cause) {
    Consumer<RuntimeException> listener = crashListener;
    if (listener == null) {
      throw cause;
    }
    SimulatedHost crashed = requireNonNull(process);
    crashed.pause();
    // The task may have run ahead, and all that it did on the way did happen.
    timeline.at(
        requireNonNull(timeline.running()).nowNanos(),
        () -> {
          if (crashed.isAlive()) {
            kill();
            listener.accept(cause);
          }
        });
  }

  NetworkCard card() {
    return card;
  }

  private void endProcess() {
    if (process != null) {
      process.die();
      process = null;
    }
    disk.abandon();
    runDirectory.abandon();
  }

  @Override
  public String toString() {
    return name;
  }
}

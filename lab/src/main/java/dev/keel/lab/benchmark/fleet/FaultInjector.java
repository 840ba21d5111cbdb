package dev.keel.lab.benchmark.fleet;

import dev.keel.lab.benchmark.workload.TimeSpan;
import dev.keel.lab.fault.FaultKind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Injects each kind of fault into some servers, and undoes it. It throws if either did not work.
 */
final class FaultInjector {
  private static final long STUTTER_NANOS = TimeSpan.nanos(0.5);
  private static final long STUTTER_STOPPED_NANOS = TimeSpan.nanos(0.4);
  private static final long POLL_NANOS = TimeSpan.nanos(0.005);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SILENCE = Duration.ofMillis(500);

  private final ServerFleet fleet;
  private final RunTimeline timeline;
  private final List<Integer> targets;
  private final List<FleetServer> machines;

  FaultInjector(ServerFleet fleet, RunTimeline timeline, List<Integer> targets) {
    this.fleet = fleet;
    this.timeline = timeline;
    this.targets = targets;
    this.machines = targets.stream().map(fleet.machines()::get).toList();
  }

  /** Begins the harm, and returns what undoes it. That may be as late as {@code untilNanos}. */
  Runnable inject(FaultKind kind, long untilNanos) {
    if (!processes().allMatch(ServerProcess::isAlive)) {
      throw new IllegalStateException("A target was not running.");
    }
    return switch (kind) {
      case KILL -> kill();
      case WIPE -> wipe();
      case RESTART -> terminate(untilNanos);
      case PAUSE -> pause();
      case STUTTER -> stutter(untilNanos);
      case PARTITION -> partition();
      default -> throw new IllegalArgumentException("The benchmark cannot inject " + kind + ".");
    };
  }

  private Runnable kill() {
    processes().forEach(ServerProcess::kill);
    verify("die", serverProcess -> !serverProcess.isAlive());
    return () -> {
      machines.forEach(FleetServer::start);
      verify("start again", ServerProcess::isAlive);
    };
  }

  private Runnable wipe() {
    Runnable start = kill();
    Parallel.forEach(machines, FleetServer::wipe);
    return start;
  }

  private Runnable terminate(long untilNanos) {
    processes().forEach(ServerProcess::terminate);
    while (processes().anyMatch(ServerProcess::isAlive)
        && timeline.now() < untilNanos
        && timeline.reach(timeline.now() + 10 * POLL_NANOS)) {
      // A clean shutdown can be much work, and it counts.
      processes().forEach(ServerProcess::measure);
    }
    return kill();
  }

  private Runnable pause() {
    processes().forEach(serverProcess -> serverProcess.signal("STOP"));
    verify("stop", ServerProcess::isStopped);
    return () -> {
      processes().forEach(serverProcess -> serverProcess.signal("CONT"));
      verify("wake", serverProcess -> serverProcess.isAlive() && !serverProcess.isStopped());
    };
  }

  private Runnable stutter(long untilNanos) {
    for (long at = timeline.now(); at < untilNanos && timeline.reach(at); at += STUTTER_NANOS) {
      Runnable wake = pause();
      timeline.reach(Math.min(untilNanos, at + STUTTER_STOPPED_NANOS));
      wake.run();
    }
    return () -> {};
  }

  private Runnable partition() {
    Namespaces network = fleet.namespaces();
    Runnable heal =
        network.drop(
            PacketFlow.between(network.hosts(targets), network.hosts(network.others(targets))));
    Parallel.forEach(
        targets,
        target -> {
          if (network.others(targets).stream()
              .limit(1)
              .anyMatch(other -> network.isAnswered(target, other, SILENCE))) {
            throw new IllegalStateException("Traffic still passed the partition.");
          }
        });
    return heal;
  }

  private Stream<ServerProcess> processes() {
    return machines.stream().map(FleetServer::serverProcess);
  }

  private void verify(String verb, Predicate<ServerProcess> tookHold) {
    long deadline = timeline.now() + TIMEOUT.toNanos();
    while (!processes().allMatch(tookHold)) {
      if (timeline.now() > deadline) {
        throw new IllegalStateException("A target did not " + verb + ".");
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }
}

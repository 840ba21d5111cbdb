package dev.keel.lab.bench.fleet;

import dev.keel.lab.workload.Fault;
import dev.keel.lab.workload.Span;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Does each kind of fault to some servers, and undoes it. It throws if either did not work. */
final class Harm {
  private static final long STUTTER_NANOS = Span.nanos(0.5);
  private static final long STUTTER_STOPPED_NANOS = Span.nanos(0.4);
  private static final long GLANCE_NANOS = Span.nanos(0.005);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration SILENCE = Duration.ofMillis(500);

  private final Fleet fleet;
  private final Timeline timeline;
  private final List<Integer> targets;
  private final List<Machine> machines;

  Harm(Fleet fleet, Timeline timeline, List<Integer> targets) {
    this.fleet = fleet;
    this.timeline = timeline;
    this.targets = targets;
    this.machines = targets.stream().map(fleet.machines()::get).toList();
  }

  /** Begins the harm, and returns what undoes it. That may be as late as {@code untilNanos}. */
  Runnable inflict(Fault.Kind kind, long untilNanos) {
    if (!lives().allMatch(Life::isAlive)) {
      throw new IllegalStateException("A target was not running.");
    }
    return switch (kind) {
      case KILL -> kill();
      case WIPE -> wipe();
      case RESTART -> terminate(untilNanos);
      case PAUSE -> pause();
      case STUTTER -> stutter(untilNanos);
      case PARTITION -> partition();
    };
  }

  private Runnable kill() {
    lives().forEach(Life::kill);
    verify("die", life -> !life.isAlive());
    return () -> {
      machines.forEach(Machine::start);
      verify("start again", Life::isAlive);
    };
  }

  private Runnable wipe() {
    Runnable start = kill();
    SideBySide.forEach(machines, Machine::wipe);
    return start;
  }

  private Runnable terminate(long untilNanos) {
    lives().forEach(Life::terminate);
    while (lives().anyMatch(Life::isAlive)
        && timeline.now() < untilNanos
        && timeline.reach(timeline.now() + 10 * GLANCE_NANOS)) {
      // A clean shutdown can be much work, and it counts.
      lives().forEach(Life::measure);
    }
    return kill();
  }

  private Runnable pause() {
    lives().forEach(life -> life.signal("STOP"));
    verify("stop", Life::isStopped);
    return () -> {
      lives().forEach(life -> life.signal("CONT"));
      verify("wake", life -> life.isAlive() && !life.isStopped());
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
    Runnable mend =
        network.drop(Flow.between(network.hosts(targets), network.hosts(network.others(targets))));
    SideBySide.forEach(
        targets,
        target -> {
          if (network.others(targets).stream()
              .limit(1)
              .anyMatch(other -> network.isAnswered(target, other, SILENCE))) {
            throw new IllegalStateException("Traffic still passed the partition.");
          }
        });
    return mend;
  }

  private Stream<Life> lives() {
    return machines.stream().map(Machine::life);
  }

  private void verify(String verb, Predicate<Life> tookHold) {
    long deadline = timeline.now() + PATIENCE.toNanos();
    while (!lives().allMatch(tookHold)) {
      if (timeline.now() > deadline) {
        throw new IllegalStateException("A target did not " + verb + ".");
      }
      LockSupport.parkNanos(GLANCE_NANOS);
    }
  }
}

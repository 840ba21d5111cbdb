package dev.keel.lab.benchmark.fleet;

import dev.keel.lab.benchmark.workload.ScheduledFault;
import dev.keel.lab.benchmark.workload.TimeSpan;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Runs one scheduled fault: chooses its targets, injects it, waits, and undoes it. */
final class FaultExecution {
  /** A fault that begins or ends later than this is not the one that the file describes. */
  static final long SLACK_NANOS = TimeSpan.nanos(2);

  private final FaultRunContext context;
  private final ScheduledFault fault;
  private final FaultTargets faultTargets;
  private final RecoveryObserver recoveryObserver;
  private final long atNanos;
  private final long untilNanos;
  private final CompletableFuture<List<Integer>> aimed = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile long startedNanos;
  private volatile long storedBytes;
  private volatile boolean applied;
  private volatile String note = "It had not been undone when the run ended.";

  FaultExecution(FaultRunContext context, ScheduledFault fault, Supplier<long[]> recordsSent) {
    this.context = context;
    this.fault = fault;
    faultTargets = new FaultTargets(fault, context, recordsSent);
    recoveryObserver = new RecoveryObserver(context, fault);
    atNanos = TimeSpan.nanos(fault.atS());
    untilNanos = fault.forS() == 0 ? Long.MAX_VALUE : TimeSpan.nanos(fault.atS() + fault.forS());
    startedNanos = atNanos;
  }

  /** Blocks until it is over. {@code earlier} are the episodes before it in the file. */
  void play(List<FaultExecution> earlier) {
    try {
      if (!context.timeline().reach(atNanos)) {
        throw new IllegalStateException("The run ended before its time.");
      }
      List<Integer> targets = chooseTargets(earlier);
      aimed.complete(targets);
      inject(targets);
      applied = true;
    } catch (CompletionException e) {
      note = "Its targets could not be found out in time: " + e.getCause();
    } catch (RuntimeException e) {
      note = Objects.requireNonNullElse(e.getMessage(), e.toString());
    } finally {
      aimed.complete(List.of());
      ended.complete(null);
    }
  }

  FaultRunner.Applied result() {
    String uncounted =
        applied && !recoveryObserver.isCounted() ? " Moved groups are not known." : "";
    return new FaultRunner.Applied(
        fault,
        applied,
        aimed.getNow(List.of()),
        startedNanos,
        recoveryObserver.groupsMoved(),
        storedBytes,
        recoveryObserver.repairSeconds(),
        (note + uncounted).strip());
  }

  private List<Integer> chooseTargets(List<FaultExecution> earlier) {
    Set<Integer> busy = new HashSet<>();
    for (FaultExecution other : earlier) {
      if (other.untilNanos > atNanos) {
        busy.addAll(other.aimed.join());
      } else {
        other.ended.join();
      }
    }
    List<Integer> previous = earlier.isEmpty() ? List.of() : earlier.getLast().aimed.join();
    List<Integer> targets = faultTargets.choose(earlier.size(), busy, previous);
    if (targets.isEmpty()) {
      throw new IllegalStateException("The fault before it had no targets.");
    }
    return targets;
  }

  private void inject(List<Integer> targets) {
    RunTimeline timeline = context.timeline();
    storedBytes =
        targets.stream()
            .map(context.fleet().machines()::get)
            .mapToLong(FleetServer::storedBytes)
            .sum();
    startedNanos = timeline.now();
    recoveryObserver.watch(faultTargets.coordinators());
    FaultInjector harm = new FaultInjector(context.fleet(), timeline, targets);
    Runnable undo = harm.inject(fault.kind(), untilNanos);
    note = "";
    if (fault.forS() > 0) {
      if (!timeline.reach(untilNanos)) {
        note = "It was undone early, as the run had ended.";
      }
      undo.run();
      requireOnTime("ended", timeline.now() - untilNanos);
    }
    requireOnTime("began", startedNanos - atNanos);
  }

  private static void requireOnTime(String verb, long lateNanos) {
    if (lateNanos > SLACK_NANOS) {
      throw new IllegalStateException("It %s %d ms late.".formatted(verb, lateNanos / 1_000_000));
    }
  }
}

package dev.keel.lab.benchmark.fleet;

import dev.keel.lab.benchmark.workload.ScheduledFault;
import dev.keel.lab.benchmark.workload.TimeSpan;
import dev.keel.lab.fault.FaultKind;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Measures the recovery from one fault: which groups move, and when re-replication ends. */
final class RecoveryObserver {
  private static final long REPAIR_POLL_NANOS = TimeSpan.nanos(0.25);

  private final FaultRunContext context;
  private final ScheduledFault fault;
  private final BitSet moved = new BitSet();
  private volatile boolean counted;
  private volatile OptionalDouble repairSeconds = OptionalDouble.empty();

  RecoveryObserver(FaultRunContext context, ScheduledFault fault) {
    this.context = context;
    this.fault = fault;
  }

  void watch(CompletableFuture<int[]> coordinatorsBefore) {
    // Groups may move back once the fault is over, or may move only then, so it looks twice.
    if (fault.forS() > 0) {
      long end = TimeSpan.nanos(fault.atS() + fault.forS());
      long halfway = TimeSpan.nanos(fault.atS() + fault.forS() / 2);
      compareAt(Math.max(halfway, end - context.lookUpNanos()), coordinatorsBefore);
    }
    compareAt(fault.window().toNanos() - context.lookUpNanos(), coordinatorsBefore);
    if (fault.kind() == FaultKind.WIPE || (fault.kind() == FaultKind.KILL && fault.forS() == 0)) {
      context.threads().execute(this::awaitRepair);
    }
  }

  synchronized int groupsMoved() {
    return moved.cardinality();
  }

  /** Whether the system ever said where the groups were, before and after. */
  boolean isCounted() {
    return counted;
  }

  OptionalDouble repairSeconds() {
    return repairSeconds;
  }

  private void compareAt(long nanos, CompletableFuture<int[]> before) {
    context
        .threads()
        .execute(
            () -> {
              context.timeline().reach(nanos);
              ask(context::coordinators)
                  .ifPresent(after -> ask(before::join).ifPresent(was -> compare(was, after)));
            });
  }

  private synchronized void compare(int[] before, int[] after) {
    IntStream.range(0, before.length)
        .filter(group -> before[group] >= 0 && after[group] >= 0 && before[group] != after[group])
        .forEach(moved::set);
    counted = true;
  }

  /** A system that has not yet noticed its loss says that all is well, so first it must say no. */
  private void awaitRepair() {
    RunTimeline timeline = context.timeline();
    boolean noticed = false;
    do {
      Optional<Boolean> whole = ask(context.operator()::isFullyReplicated);
      if (noticed && whole.orElse(false)) {
        repairSeconds = OptionalDouble.of(timeline.now() / 1e9 - fault.atS());
        return;
      }
      noticed |= !whole.orElse(true);
    } while (timeline.reach(timeline.now() + REPAIR_POLL_NANOS));
  }

  /** A system under a fault may well fail to answer, which is neither a yes nor a no. */
  private static <T> Optional<T> ask(Supplier<T> question) {
    try {
      return Optional.of(question.get());
    } catch (RuntimeException unanswered) {
      return Optional.empty();
    }
  }
}

package dev.keel.lab.benchmark.fleet;

import dev.keel.lab.benchmark.workload.ScheduledFault;
import dev.keel.lab.benchmark.workload.TimeSpan;
import dev.keel.lab.benchmark.workload.Workload;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Chooses the servers that a fault hits. Look-ups are done ahead, so the fault begins on time. */
final class FaultTargets {
  private static final long TRAFFIC_NANOS = TimeSpan.nanos(5);

  private final ScheduledFault fault;
  private final Workload workload;
  private final Supplier<long[]> recordsSent;
  private final CompletableFuture<int[]> coordinators;
  private final CompletableFuture<long[]> earlier;

  FaultTargets(ScheduledFault fault, FaultRunContext context, Supplier<long[]> recordsSent) {
    this.fault = fault;
    this.workload = context.population().workload();
    this.recordsSent = recordsSent;
    long atNanos = TimeSpan.nanos(fault.atS());
    long aheadNanos = atNanos - context.lookUpNanos();
    coordinators = context.at(aheadNanos, context::coordinators);
    earlier =
        switch (fault.target()) {
          case MOST_GROUPS -> coordinators.thenApply(this::groupsByBroker);
          case MOST_TRAFFIC -> context.at(atNanos - TRAFFIC_NANOS, () -> recordsSent.get().clone());
          case METADATA -> context.at(aheadNanos, context::metadataLed);
          case PREVIOUS, RANDOM -> CompletableFuture.completedFuture(new long[0]);
        };
  }

  /** Each group's coordinator before the fault. */
  CompletableFuture<int[]> coordinators() {
    return coordinators;
  }

  /** The targets of the file's {@code index}th fault, of which none is {@code busy}. */
  List<Integer> choose(int index, Set<Integer> busy, List<Integer> previous) {
    return switch (fault.target()) {
      case MOST_GROUPS -> top(earlier(), busy);
      case METADATA -> top(requireKnown(earlier()), busy);
      case MOST_TRAFFIC -> top(traffic(), busy);
      case RANDOM -> top(workload.random("fault", index).longs(workload.brokers()).toArray(), busy);
      case PREVIOUS -> previous;
    };
  }

  private List<Integer> top(long[] scores, Set<Integer> busy) {
    List<Integer> chosen =
        IntStream.range(0, scores.length)
            .boxed()
            .filter(server -> !busy.contains(server))
            .sorted(Comparator.<Integer>comparingLong(server -> scores[server]).reversed())
            .limit(fault.count())
            .sorted()
            .toList();
    if (chosen.size() < fault.count()) {
      throw new IllegalStateException("Too few brokers were free of other faults.");
    }
    return chosen;
  }

  private long[] earlier() {
    return earlier.copy().orTimeout(FaultExecution.SLACK_NANOS, TimeUnit.NANOSECONDS).join();
  }

  private long[] traffic() {
    long[] before = earlier();
    long[] now = recordsSent.get();
    return IntStream.range(0, workload.brokers()).mapToLong(i -> now[i] - before[i]).toArray();
  }

  private long[] groupsByBroker(int[] coordinatorOfGroup) {
    long[] groups = new long[workload.brokers()];
    Arrays.stream(coordinatorOfGroup).filter(broker -> broker >= 0).forEach(i -> groups[i]++);
    return coordinatorOfGroup.length == 0 ? groups : requireKnown(groups);
  }

  /** A system that gives no answer must not have the fault fall on a broker that does nothing. */
  private static long[] requireKnown(long[] scores) {
    if (Arrays.stream(scores).allMatch(score -> score == 0)) {
      throw new IllegalStateException("The system named no server in that role.");
    }
    return scores;
  }
}

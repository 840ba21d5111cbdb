package dev.keel.lab.benchmark.generator;

import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.workload.Workload;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One member's commits: when the next is due, what it would cover, and what became of each. */
final class CommitScheduler {
  private record Begun(int life, long ordinal, long dueNanos, long startNanos) {}

  private final GeneratorContext context;
  private final int member;
  private final long intervalNanos;
  private final Set<Begun> unanswered = ConcurrentHashMap.newKeySet();
  private long nextDueNanos;
  private volatile Begun latest = new Begun(0, 0, 0, 0);
  private volatile @Nullable Begun failed;

  CommitScheduler(GeneratorContext context, int member) {
    Workload workload = context.population.workload();
    this.context = context;
    this.member = member;
    this.intervalNanos = Duration.ofMillis(workload.commitMs()).toNanos();
    long joined = Math.max(0, context.population.members().get(member).joinNanos());
    this.nextDueNanos =
        intervalNanos == 0
            ? Long.MAX_VALUE
            : joined + workload.random("commit", member).nextLong(intervalNanos);
  }

  long nextDueNanos() {
    return nextDueNanos;
  }

  /** Whether a member that has had {@code ordinal} deliveries has any that still need a commit. */
  boolean isWanted(long ordinal) {
    return ordinal > latest.ordinal() || latest.equals(failed);
  }

  /** Lets the times that have come go by. */
  void passDueTimes(long now) {
    if (nextDueNanos <= now) {
      nextDueNanos += ((now - nextDueNanos) / intervalNanos + 1) * intervalNanos;
    }
  }

  /** A commit that is begun after its time is timed from then, and any other from now. */
  Consumer<CallResult> begin(int life, long ordinal) {
    long now = context.clock.now();
    Begun begun = new Begun(life, ordinal, Math.min(now, nextDueNanos), now);
    latest = begun;
    unanswered.add(begun);
    return answer -> end(begun, context.clock.now(), answer);
  }

  boolean areAllAnswered() {
    return unanswered.isEmpty();
  }

  void giveUp() {
    unanswered.forEach(begun -> end(begun, Long.MAX_VALUE, CallResult.UNKNOWN));
  }

  private void end(Begun begun, long endNanos, CallResult answer) {
    if (unanswered.remove(begun)) {
      // Commits end out of order, and only the latest covers everything.
      if (answer != CallResult.OK && begun.equals(latest)) {
        failed = begun;
      }
      context.recorder.committed(
          member,
          begun.life(),
          begun.ordinal(),
          begun.dueNanos(),
          begun.startNanos(),
          endNanos,
          answer);
    }
  }
}

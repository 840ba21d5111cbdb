package dev.keel.lab.bench.generator;

import dev.keel.lab.bench.system.Answer;
import dev.keel.lab.workload.Workload;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One member's commits: when the next is due, what it would cover, and what became of each. */
final class Commits {
  private record Begun(int life, long ordinal, long dueNanos, long startNanos) {}

  private final Stage stage;
  private final int member;
  private final long intervalNanos;
  private final Set<Begun> unanswered = ConcurrentHashMap.newKeySet();
  private long nextDueNanos;
  private volatile Begun latest = new Begun(0, 0, 0, 0);
  private volatile @Nullable Begun failed;

  Commits(Stage stage, int member) {
    Workload workload = stage.cast.workload();
    this.stage = stage;
    this.member = member;
    this.intervalNanos = Duration.ofMillis(workload.commitMs()).toNanos();
    long joined = Math.max(0, stage.cast.members().get(member).joinNanos());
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
  Consumer<Answer> begin(int life, long ordinal) {
    long now = stage.clock.now();
    Begun begun = new Begun(life, ordinal, Math.min(now, nextDueNanos), now);
    latest = begun;
    unanswered.add(begun);
    return answer -> end(begun, stage.clock.now(), answer);
  }

  boolean areAllAnswered() {
    return unanswered.isEmpty();
  }

  void giveUp() {
    unanswered.forEach(begun -> end(begun, Long.MAX_VALUE, Answer.UNKNOWN));
  }

  private void end(Begun begun, long endNanos, Answer answer) {
    if (unanswered.remove(begun)) {
      // Commits end out of order, and only the latest covers everything.
      if (answer != Answer.OK && begun.equals(latest)) {
        failed = begun;
      }
      stage.recorder.committed(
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

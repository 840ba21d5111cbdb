package dev.keel.lab.benchmark.analysis;

import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.workload.Population;
import dev.keel.lab.checker.rules.CommitCoverage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Every member's commits. A commit speaks for many keys, so all buckets share them. */
final class CommitIndex {
  private record Commit(
      int life, long ordinal, long dueNanos, long startNanos, long endNanos, CallResult answer) {
    CommitCoverage.Cover cover() {
      long triedNanos = answer == CallResult.REFUSED ? LatencyHistogram.NEVER : startNanos;
      return new CommitCoverage.Cover(life, ordinal, triedNanos, succeededNanos());
    }

    long succeededNanos() {
      return answer == CallResult.OK ? endNanos : LatencyHistogram.NEVER;
    }
  }

  private static final Comparator<Commit> AS_BEGUN =
      Comparator.comparingInt(Commit::life)
          .thenComparingLong(Commit::ordinal)
          .thenComparingLong(Commit::startNanos);

  private final CommitCoverage[] commitCoverage;

  /** Reads the commits, and gives the accumulator the time of each. */
  CommitIndex(Population population, Traces traces, LatencyAccumulator accumulator) {
    List<List<Commit>> ofMember =
        Stream.<List<Commit>>generate(ArrayList::new).limit(population.members().size()).toList();
    CallResult[] answers = CallResult.values();
    traces.read(
        TraceLayout.COMMITS,
        row ->
            ofMember
                .get(row.nextInt())
                .add(
                    new Commit(
                        row.nextInt(),
                        row.next(),
                        row.next(),
                        row.next(),
                        row.next(),
                        answers[row.nextInt()])));
    long[] silencedNanos = silencedNanos(population);
    commitCoverage = new CommitCoverage[ofMember.size()];
    for (int member = 0; member < commitCoverage.length; member++) {
      List<Commit> commits = ofMember.get(member);
      commits.sort(AS_BEGUN);
      commitCoverage[member] = new CommitCoverage(commits.stream().map(Commit::cover).toList());
      long madeGoodNanos = LatencyHistogram.NEVER;
      for (Commit commit : commits.reversed()) {
        madeGoodNanos = Math.min(madeGoodNanos, commit.succeededNanos());
        accumulator.commit(
            population.members().get(member).group(),
            commit.dueNanos(),
            commit.dueNanos() < silencedNanos[member]
                ? Math.min(madeGoodNanos, silencedNanos[member])
                : madeGoodNanos);
      }
      commits.clear();
    }
  }

  /** When the schedule crashes or freezes each member. No system can make its commits after. */
  private static long[] silencedNanos(Population population) {
    long[] nanos = new long[population.members().size()];
    Arrays.fill(nanos, LatencyHistogram.NEVER);
    population.churn().stream()
        .filter(replacement -> replacement.exit() != Population.Exit.LEAVE)
        .forEach(replacement -> nanos[replacement.oldMember()] = replacement.atNanos());
    return nanos;
  }

  /** What became of one delivery. */
  CommitCoverage.Cover cover(int member, int life, long ordinal) {
    return commitCoverage[member].of(life, ordinal);
  }
}

package dev.keel.lab.bench.judge;

import dev.keel.lab.bench.system.Answer;
import dev.keel.lab.rules.Covers;
import dev.keel.lab.workload.Cast;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Every member's commits. A commit speaks for many keys, so all buckets share them. */
final class Commits {
  private record Commit(
      int life, long ordinal, long dueNanos, long startNanos, long endNanos, Answer answer) {
    Covers.Cover cover() {
      long triedNanos = answer == Answer.REFUSED ? Waits.NEVER : startNanos;
      return new Covers.Cover(life, ordinal, triedNanos, succeededNanos());
    }

    long succeededNanos() {
      return answer == Answer.OK ? endNanos : Waits.NEVER;
    }
  }

  private static final Comparator<Commit> AS_BEGUN =
      Comparator.comparingInt(Commit::life)
          .thenComparingLong(Commit::ordinal)
          .thenComparingLong(Commit::startNanos);

  private final Covers[] covers;

  /** Reads the commits, and gives the tally the time of each. */
  Commits(Cast cast, Traces traces, Tally tally) {
    List<List<Commit>> ofMember =
        Stream.<List<Commit>>generate(ArrayList::new).limit(cast.members().size()).toList();
    Answer[] answers = Answer.values();
    traces.read(
        Layout.COMMITS,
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
    covers = new Covers[ofMember.size()];
    for (int member = 0; member < covers.length; member++) {
      List<Commit> commits = ofMember.get(member);
      commits.sort(AS_BEGUN);
      covers[member] = new Covers(commits.stream().map(Commit::cover).toList());
      long madeGoodNanos = Waits.NEVER;
      for (Commit commit : commits.reversed()) {
        madeGoodNanos = Math.min(madeGoodNanos, commit.succeededNanos());
        tally.commit(cast.members().get(member).group(), commit.dueNanos(), madeGoodNanos);
      }
      commits.clear();
    }
  }

  /** What became of one delivery. */
  Covers.Cover cover(int member, int life, long ordinal) {
    return covers[member].of(life, ordinal);
  }
}

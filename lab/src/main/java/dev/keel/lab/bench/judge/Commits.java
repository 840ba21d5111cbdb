package dev.keel.lab.bench.judge;

import dev.keel.lab.bench.system.Answer;
import dev.keel.lab.workload.Cast;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Every member's commits. A commit speaks for many keys, so all buckets share them. */
final class Commits {
  /**
   * What became of the deliveries of a life that lie below an ordinal.
   *
   * @param triedNanos the earliest start of a commit that covers them and was not refused
   * @param succeededNanos the earliest end of one that succeeded
   */
  record Cover(int life, long ordinal, long triedNanos, long succeededNanos) {
    static final Cover NONE = new Cover(0, 0, Waits.NEVER, Waits.NEVER);
  }

  private record Commit(
      int life, long ordinal, long dueNanos, long startNanos, long endNanos, Answer answer) {
    long triedNanos() {
      return answer == Answer.REFUSED ? Waits.NEVER : startNanos;
    }

    long succeededNanos() {
      return answer == Answer.OK ? endNanos : Waits.NEVER;
    }
  }

  private static final Comparator<Commit> AS_BEGUN =
      Comparator.comparingInt(Commit::life)
          .thenComparingLong(Commit::ordinal)
          .thenComparingLong(Commit::startNanos);

  private final Cover[][] covers;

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
    covers = new Cover[ofMember.size()][];
    for (int member = 0; member < covers.length; member++) {
      List<Commit> commits = ofMember.get(member);
      commits.sort(AS_BEGUN);
      covers[member] = covers(commits);
      long madeGoodNanos = Waits.NEVER;
      for (Commit commit : commits.reversed()) {
        madeGoodNanos = Math.min(madeGoodNanos, commit.succeededNanos());
        tally.commit(cast.members().get(member).group(), commit.dueNanos(), madeGoodNanos);
      }
      commits.clear();
    }
  }

  /** What became of one delivery. */
  Cover cover(int member, int life, long ordinal) {
    Cover[] ofMember = covers[member];
    int low = 0;
    for (int high = ofMember.length; low < high; ) {
      int middle = (low + high) >>> 1;
      Cover cover = ofMember[middle];
      if (cover.life() < life || (cover.life() == life && cover.ordinal() <= ordinal)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < ofMember.length && ofMember[low].life() == life ? ofMember[low] : Cover.NONE;
  }

  /** Commits overlap and end out of order, and each also covers all that those before it did. */
  private static Cover[] covers(List<Commit> commits) {
    Cover[] covers = new Cover[commits.size()];
    Cover next = Cover.NONE;
    for (int i = covers.length - 1; i >= 0; i--) {
      Commit commit = commits.get(i);
      Cover later = next.life() == commit.life() ? next : Cover.NONE;
      next =
          new Cover(
              commit.life(),
              commit.ordinal(),
              Math.min(commit.triedNanos(), later.triedNanos()),
              Math.min(commit.succeededNanos(), later.succeededNanos()));
      covers[i] = next;
    }
    return covers;
  }
}

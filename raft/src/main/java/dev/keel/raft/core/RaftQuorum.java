package dev.keel.raft.core;

import dev.keel.protocol.cluster.ReplicaIncarnation;
import java.util.List;
import java.util.function.Function;

/**
 * The restart rule. It decides pre-votes, votes, commits, ReadIndex rounds and whether a leader
 * stays in office: <b>a quorum is a majority of admitted tenures, or else every voter.</b>
 *
 * <p>Raft needs any two quorums to share a voter that remembers the first. A disk remembers all
 * that it has said within one {@link Tenure}, and may have forgotten anything from before it.
 *
 * <ul>
 *   <li>A new tenure counts only once an entry that names it is committed without counting it, and
 *       its replica holds that entry. The replica then has all that was committed with its
 *       forgotten acknowledgments. A candidate that has its forgotten vote lacks the entry, so the
 *       quorum that holds the entry refuses that candidate.
 *   <li>It counts only while the counting replica's own log names it, and a log never goes back to
 *       an earlier tenure. So an old copy of the disk that goes on in its old tenure does not
 *       count.
 *   <li>All the voters together include an intact member of every earlier majority, as long as only
 *       one disk has lost writes.
 * </ul>
 *
 * <p>A voter that is {@link Weight#EMPTY} is not waited for, so the last argument fails, and writes
 * may be lost. Only a leader whose term has jumped may count one: see {@link Election}.
 */
public final class RaftQuorum {
  /** What one voter adds to a decision. */
  public enum Weight {
    SILENT,
    /** It has not answered, and its disk counts as empty. */
    EMPTY,
    /** It has answered, in a tenure that is not admitted. */
    ANSWERED,
    ADMITTED
  }

  private RaftQuorum() {}

  /** What an answer is worth to a replica whose log ends with {@code configuration}. */
  public static Weight weigh(
      RaftConfiguration configuration, ReplicaIncarnation voter, Standing standing) {
    return standing.admitted() && standing.tenure().equals(configuration.tenureOf(voter))
        ? Weight.ADMITTED
        : Weight.ANSWERED;
  }

  public static boolean isMet(
      RaftConfiguration configuration, Function<ReplicaIncarnation, Weight> weights) {
    return isMetWithout(configuration.joining(), configuration, weights)
        && (!configuration.isJoint()
            || isMetWithout(configuration.leaving(), configuration, weights));
  }

  private static boolean isMetWithout(
      List<ReplicaIncarnation> excluded,
      RaftConfiguration configuration,
      Function<ReplicaIncarnation, Weight> weights) {
    int admitted = 0;
    int unadmitted = 0;
    int empty = 0;
    for (ReplicaIncarnation voter : configuration.voters()) {
      if (!excluded.contains(voter)) {
        switch (weights.apply(voter)) {
          case ADMITTED -> admitted++;
          case ANSWERED -> unadmitted++;
          case EMPTY -> empty++;
          case SILENT -> {}
        }
      }
    }
    int size = configuration.voters().size() - excluded.size();
    int answered = admitted + unadmitted;
    return 2 * admitted > size || (answered + empty == size && 2 * answered > size);
  }
}

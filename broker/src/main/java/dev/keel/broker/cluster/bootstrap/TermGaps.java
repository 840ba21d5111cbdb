package dev.keel.broker.cluster.bootstrap;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.ReplicaSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Says how many terms a Raft replica skips when its broker starts. A replica that missed the {@link
 * StartupRollbackCheck} may be the only one to know that this disk has been rolled back. The
 * history that goes on without it must then use other terms than the one that was taken back, or
 * Raft takes their logs for equal; and higher ones, or the old history wins when it returns.
 *
 * <p>The history that was taken back may have had such starts too. So a gap is random, and is much
 * longer on a machine that does not know the disk, where a restore is likelier. All groups skip
 * alike, so that the same history wins in each.
 */
public final class TermGaps {
  public static final int SHORTEST = 128;

  private static final int SHORT_SPREAD = 1024;

  private static final int LONG_SPREAD = 8192;

  private final Predicate<DiskId> isAbsent;
  private final boolean isKnownToMachine;
  private final RandomGenerator random;
  private int gap;

  public TermGaps(Predicate<DiskId> isAbsent, boolean isKnownToMachine, RandomGenerator random) {
    this.isAbsent = isAbsent;
    this.isKnownToMachine = isKnownToMachine;
    this.random = random;
  }

  /** Zero if all of the group's replicas have answered, so a rolling restart deposes nobody. */
  public int gapFor(ReplicaSet group) {
    if (group.hosts().stream().noneMatch(host -> isAbsent.test(host.disk()))) {
      return 0;
    }
    if (gap == 0) {
      gap =
          isKnownToMachine
              ? SHORTEST + random.nextInt(SHORT_SPREAD)
              : LONG_SPREAD + random.nextInt(LONG_SPREAD);
    }
    return gap;
  }
}

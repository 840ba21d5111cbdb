package dev.keel.storage.sorted;

import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The sorted files that may be worth counting or rewriting for their dead bytes, oldest first. A
 * file enters when something in it dies, and leaves once the policy has passed it over, so finding
 * the next task does not walk all the files.
 */
final class ReclaimQueue {
  private static final Comparator<SortedFile> OLDEST_FIRST =
      Comparator.comparingLong(file -> file.span().first());

  private final DeadBytes deadBytes;
  private final NavigableSet<SortedFile> toCount = new TreeSet<>(OLDEST_FIRST);
  private final NavigableSet<SortedFile> toRewrite = new TreeSet<>(OLDEST_FIRST);
  private final KnownDamage knownDamage;

  ReclaimQueue(DeadBytes deadBytes, KnownDamage knownDamage) {
    this.deadBytes = deadBytes;
    this.knownDamage = knownDamage;
  }

  /** Has a file looked at again, since it or the policy's thresholds have changed. */
  void add(SortedFile file) {
    if (file.damaged() || deadBytes.atMost(file) > 0) {
      (file.damaged() || deadBytes.isExact(file) ? toRewrite : toCount).add(file);
    }
  }

  void remove(SortedFile file) {
    toCount.remove(file);
    toRewrite.remove(file);
  }

  /** A file of which so much may be dead that its index should be read to find out. */
  Optional<SortedFile> nextToCount(CompactionPolicy policy) {
    for (; !toCount.isEmpty(); toCount.removeFirst()) {
      SortedFile file = toCount.getFirst();
      if (!deadBytes.isExact(file) && policy.needsDeadByteCount(file)) {
        return Optional.of(file);
      }
    }
    return Optional.empty();
  }

  /** A damaged file waits here for its copies' repair, and any file for space to rewrite it. */
  Optional<SortedFile> nextToRewrite(CompactionPolicy policy) {
    for (Iterator<SortedFile> files = toRewrite.iterator(); files.hasNext(); ) {
      SortedFile file = files.next();
      if (!file.damaged() && !(deadBytes.isExact(file) && policy.needsRewrite(file))) {
        files.remove();
      } else if (knownDamage.isHarmless(file) && policy.hasSpaceToRewrite(file)) {
        return Optional.of(file);
      }
    }
    return Optional.empty();
  }
}

package dev.keel.protocol.cluster;

import java.util.List;
import java.util.stream.Stream;

/**
 * What shuts out a vnode's past, once it has been recovered from the loss of its majority. It is in
 * the map, so every broker has it on disk.
 *
 * @param count how often this vnode, and those that it was split from, have been recovered
 * @param disks the lost replicas. They may still take themselves for a majority, so each is refused
 *     until it has registered again, which shows that it has seen this map
 */
public record RecoveryFence(int count, List<DiskId> disks) {
  public static final RecoveryFence NONE = new RecoveryFence(0, List.of());

  /** No counter of a vnode rises by 2^40 in its life. */
  public static final long COUNTER_SPAN = 1L << 40;

  /** Where segment numbers, versions and generations go on. All that were used before are lower. */
  public long floor() {
    return count * COUNTER_SPAN;
  }

  /** Whether a recovery came between two values of one counter. */
  public static boolean hasJumped(long from, long to) {
    return to / COUNTER_SPAN > from / COUNTER_SPAN;
  }

  public RecoveryFence next(List<DiskId> lost) {
    return new RecoveryFence(
        count + 1, Stream.concat(disks.stream(), lost.stream()).distinct().toList());
  }
}

package dev.keel.protocol.cluster;

import java.util.List;

/**
 * A disk's latest boots, as the disk told them. They show whether it had been rolled back by then,
 * even after it is gone.
 *
 * @param boot the boot that told them
 * @param past the flush watermark at the end of each of the last few before it, oldest first
 */
public record BootHistory(DiskId disk, Boot boot, List<FlushWatermark> past) {
  /** Whether the disk still had all the writes that a peer saw flushed. */
  public boolean covers(FlushWatermark seen) {
    if (seen.boot().equals(boot)) {
      return true;
    }
    boolean isOlderThanAll = !past.isEmpty() && past.getFirst().boot().isAfter(seen.boot());
    return past.stream()
        .filter(end -> end.boot().equals(seen.boot()) || isOlderThanAll)
        .limit(1)
        .anyMatch(end -> end.units() >= seen.units());
  }

  /** Whether it certainly lacked some. A watermark of a later boot shows neither. */
  public boolean isBehind(FlushWatermark seen) {
    return !seen.boot().isAfter(boot) && !covers(seen);
  }
}

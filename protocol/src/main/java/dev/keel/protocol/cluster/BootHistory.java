package dev.keel.protocol.cluster;

import java.util.List;

/**
 * A disk's latest boots, as the disk told them. They show whether it had been rolled back by then,
 * even after it is gone.
 *
 * @param boot the boot that told them
 * @param past the flush watermark at the end of each of the last few before it, oldest first
 * @param tenure that of the boot
 */
public record BootHistory(DiskId disk, Boot boot, List<FlushWatermark> past, Tenure tenure) {
  /**
   * A rollback that began a new tenure has misled nobody, so the watermarks that show it say
   * nothing.
   */
  public boolean mayBeOfThisTenure(FlushWatermark seen) {
    return tenure.equals(Tenure.FIRST)
        || seen.boot().equals(boot)
        || (!tenure.beganAfter(seen.boot())
            && past.stream().anyMatch(end -> end.boot().equals(seen.boot())));
  }

  /**
   * Whether the disk still had all the writes that a peer had seen flushed by then. If the peer was
   * away for all of these boots, a rollback may lie before them, hidden by what was written since.
   *
   * @param seen in the order in which the peer heard the boots
   */
  public boolean coversAll(List<FlushWatermark> seen) {
    List<FlushWatermark> earlier =
        seen.stream().takeWhile(mark -> !mark.boot().equals(boot)).toList();
    boolean missedAll =
        earlier.stream().anyMatch(this::isOlderThanAll)
            && earlier.stream().noneMatch(mark -> mark.boot().equals(past.getFirst().boot()));
    return !missedAll && earlier.stream().allMatch(this::covers);
  }

  private boolean isOlderThanAll(FlushWatermark seen) {
    return !past.isEmpty() && past.getFirst().boot().isAfter(seen.boot());
  }

  private boolean covers(FlushWatermark seen) {
    if (seen.boot().equals(boot)) {
      return true;
    }
    return past.stream()
        .filter(end -> end.boot().equals(seen.boot()) || isOlderThanAll(seen))
        .limit(1)
        .anyMatch(end -> end.units() >= seen.units());
  }

  /** Whether it certainly lacked some. A watermark of a later boot shows neither. */
  public boolean isBehind(FlushWatermark seen) {
    return !seen.boot().isAfter(boot) && !covers(seen);
  }
}

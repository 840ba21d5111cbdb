package dev.keel.protocol.cluster;

import java.util.List;

/**
 * What a data directory knows of its own boots. A copy of it lacks those that came after the copy.
 *
 * @param boot the one that is running
 * @param past the flush watermark at the end of each earlier boot, oldest first
 */
public record DiskHistory(DiskId disk, Boot boot, List<FlushWatermark> past) {
  public static final int MAX_PAST_BOOTS = 256;

  /**
   * Whether the disk has lost writes that a peer saw flushed. A watermark is compared with the end
   * of its own boot, so a restored backup cannot hide by writing on until it has as many units.
   */
  public boolean isBehind(FlushWatermark seen) {
    if (seen.boot().equals(boot)) {
      return false;
    }
    for (FlushWatermark end : past) {
      if (end.boot().equals(seen.boot())) {
        return end.units() < seen.units();
      }
    }
    boolean forgotten =
        past.size() == MAX_PAST_BOOTS && seen.boot().value() < past.getFirst().boot().value();
    return !forgotten || past.getFirst().units() < seen.units();
  }
}

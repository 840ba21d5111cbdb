package dev.keel.storage.space;

/**
 * How the disk stood when it was measured.
 *
 * @param keptBytes how much of what is free must stay free of records: the headroom, the {@link
 *     MetadataHeadroom}, and room to write the largest file again without what has been deleted
 *     from it
 */
public record DiskUsage(long freeBytes, long keptBytes) {
  /** A full disk must gain this part of what is kept before it takes records, so as not to flap. */
  private static final int MARGIN_DIVISOR = 4;

  long marginBytes() {
    return keptBytes / MARGIN_DIVISOR;
  }

  /** Whether records are refused, or soon will be, so that freeing a little is worth much work. */
  public boolean isTight() {
    return freeBytes < keptBytes + marginBytes();
  }
}

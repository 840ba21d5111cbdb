package dev.keel.storage.space;

import dev.keel.protocol.cluster.SealSpace;

/**
 * One measurement of the disk's free space, and of how much must stay free.
 *
 * @param keptBytes how much of what is free must stay free of records: the headroom, the {@link
 *     MetadataHeadroom}, and space to write the largest file again without what has been deleted
 *     from it
 * @param metadataKeptBytes the part of that which must also stay free of new topics and groups
 * @param refusesRecords whether the broker does so now, which makes any space worth freeing
 */
public record DiskUsage(
    long freeBytes,
    long keptBytes,
    long metadataKeptBytes,
    SealSpace sealSpace,
    boolean refusesRecords) {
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

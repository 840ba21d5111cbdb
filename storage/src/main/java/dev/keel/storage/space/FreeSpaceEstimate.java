package dev.keel.storage.space;

import dev.keel.protocol.cluster.SealSpace;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data loop's estimate of whether the disk has space for more records. The sorter measures the
 * disk periodically, and in between, each record counts as soon as it is appended.
 */
public final class FreeSpaceEstimate {
  private static final Logger LOG = LoggerFactory.getLogger(FreeSpaceEstimate.class);

  /** An unsorted record takes space in the journal, and then again in a sorted file. */
  private static final int WRITES_PER_RECORD = 2;

  private final SortingReserve reserve;
  private DiskUsage usage = new DiskUsage(Long.MAX_VALUE, 0, 0, SealSpace.FOR_ALL, false);
  private long unsortedBytes;
  private volatile boolean full;

  public FreeSpaceEstimate(SortingReserve reserve) {
    this.reserve = reserve;
  }

  /** Any loop may ask. */
  public boolean isFull() {
    return full;
  }

  /** A full disk has nothing more to reserve, and its appends are refused instead. */
  public boolean reserveFor(long appendBytes) {
    return full || reserve.request(WRITES_PER_RECORD * appendBytes);
  }

  public boolean isFullForMetadata() {
    return usage.freeBytes() < usage.metadataKeptBytes();
  }

  public SealSpace sealSpace() {
    return usage.sealSpace();
  }

  /** Whether these would fit too, and leave Raft and deletions half of what is kept for them. */
  public boolean hasHeadroomFor(long recordBytes) {
    return leftBytes() - WRITES_PER_RECORD * recordBytes > usage.metadataKeptBytes() / 2;
  }

  public void onAppended(long bytes) {
    unsortedBytes += bytes;
    update();
  }

  /** Takes a new measurement, made when {@code sortedBytes} more of the records had been sorted. */
  public void onMeasured(DiskUsage measured, long sortedBytes) {
    usage = measured;
    unsortedBytes -= sortedBytes;
    update();
  }

  private void update() {
    reserve.setUnsortedBytes(WRITES_PER_RECORD * unsortedBytes);
    boolean wasFull = full;
    full = leftBytes() < usage.keptBytes() + (wasFull ? usage.marginBytes() : 0);
    if (full && !wasFull) {
      LOG.warn(
          "The disk is nearly full, so this broker takes no more records until {} MiB more are free.",
          Math.ceilDiv(usage.keptBytes() + usage.marginBytes() - leftBytes(), 1 << 20));
    } else if (wasFull && !full) {
      LOG.info("The disk has room again.");
    }
  }

  private long leftBytes() {
    return usage.freeBytes() - WRITES_PER_RECORD * unsortedBytes;
  }
}

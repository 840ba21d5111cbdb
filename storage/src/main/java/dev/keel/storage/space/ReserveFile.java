package dev.keel.storage.space;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;

/**
 * A file that reserves disk space. It shrinks when the device is full, and grows back when space is
 * free. Any loop may use it.
 */
final class ReserveFile {
  static final String NAME = "reserve";

  private static final int STEP_BYTES = 1 << 20;
  private static final int MOST_UNFLUSHED_BYTES = 8 << 20;
  private static final int RELEASE_MARGIN_DIVISOR = 4096;

  private final Disk disk;
  private final long usualBytes;
  private volatile long bytes;
  private long unflushedBytes;

  /** It shrinks by small parts of {@code usualBytes}. */
  ReserveFile(Disk disk, long usualBytes) {
    this.disk = disk;
    this.usualBytes = usualBytes;
    if (disk.exists(NAME)) {
      try (DiskFile file = disk.open(NAME)) {
        this.bytes = file.size();
      }
    }
  }

  long bytes() {
    return bytes;
  }

  /** Gives up a little more than is wanted, but nothing below a floor. False if it gave nothing. */
  synchronized boolean release(long wantedBytes, long floorBytes) {
    if (bytes <= floorBytes) {
      return false;
    }
    try (DiskFile file = disk.open(NAME)) {
      file.truncate(
          Math.max(floorBytes, bytes - wantedBytes - usualBytes / RELEASE_MARGIN_DIVISOR));
      bytes = file.size();
      // Some file systems reuse the blocks only once their freeing is durable.
      file.flush();
    }
    return true;
  }

  synchronized void shrinkTo(long targetBytes) {
    var unused = release(bytes, targetBytes);
  }

  /** Takes one step towards a size, and says whether another is worth trying. */
  synchronized boolean growTowards(long targetBytes) {
    long wantedBytes = targetBytes - bytes;
    if (wantedBytes <= 0) {
      return false;
    }
    long stepBytes = Math.min(Math.min(wantedBytes, STEP_BYTES), disk.freeBytes());
    if (stepBytes == 0) {
      return false;
    }
    try (DiskFile file = disk.open(NAME)) {
      file.occupy(file.size(), Math.toIntExact(stepBytes));
      bytes = file.size();
      unflushedBytes += stepBytes;
    } catch (DiskFullException e) {
      return false;
    }
    if (unflushedBytes >= MOST_UNFLUSHED_BYTES) {
      flush();
    }
    return true;
  }

  /** Written space is held at once. A flush only keeps it through a power cut, so it can wait. */
  synchronized void flush() {
    if (unflushedBytes > 0) {
      unflushedBytes = 0;
      try (DiskFile file = disk.open(NAME)) {
        file.flush();
      }
    }
  }
}

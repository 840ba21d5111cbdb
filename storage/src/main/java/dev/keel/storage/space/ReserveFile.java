package dev.keel.storage.space;

import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import java.nio.ByteBuffer;

/**
 * A file of zeros that reserves disk space. It shrinks when the device is full, and grows back when
 * space is free. Any loop may use it.
 */
final class ReserveFile {
  static final String NAME = "reserve";

  private static final int STEPS = 64;
  private static final int RELEASE_MARGIN_DIVISOR = 4096;

  private final Disk disk;
  private final long usualBytes;
  private volatile long bytes;

  /** It grows and shrinks by small parts of {@code usualBytes}. */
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

  /** Takes one step towards a size, and says whether another is worth trying. */
  synchronized boolean growTowards(long targetBytes) {
    long wantedBytes = targetBytes - bytes;
    if (wantedBytes <= 0) {
      return false;
    }
    long stepBytes = Math.min(Math.min(wantedBytes, usualBytes / STEPS), disk.freeBytes());
    if (stepBytes == 0) {
      return false;
    }
    try (DiskFile file = disk.open(NAME)) {
      file.write(file.size(), ByteBuffer.allocate(Math.toIntExact(stepBytes)));
      file.flush();
      bytes = file.size();
      return true;
    } catch (DiskFullException e) {
      return false;
    }
  }
}

package dev.keel.broker.identity;

import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFile;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.FileStamp;
import dev.keel.storage.journal.FlushWatermarkFile;

/**
 * Tells a data directory whose files have been copied, as by a restore, from one that was only
 * restarted. A snapshot of the whole volume takes the {@link OffVolumeWatermark}. Every call
 * blocks.
 */
public final class DirectoryStamp {
  /** Without this file, a directory is taken to be the original. */
  public static final String FILE = "stamp";

  /** An empty file that is never written, so only copying over it changes its time. */
  private static final String ANCHOR = "anchor";

  /** A tool that copies only the files that differ replaces the watermark, and not the anchor. */
  record Saved(FileStamp anchor, long watermarkInode) {}

  private static final SingleRecordFile<Saved> SAVED =
      new SingleRecordFile<>(FILE, 1, Codec.of(Saved.class));

  private final Disk disk;
  private final boolean isCopy;
  private final boolean isCurrent;

  public DirectoryStamp(Disk disk) {
    this.disk = disk;
    Saved saved = SAVED.readIfIntact(disk).orElse(null);
    this.isCurrent = saved != null && saved.equals(read());
    this.isCopy = saved != null && !isCurrent;
  }

  /** Whether the files have been copied since the last start that passed the rollback check. */
  public boolean isCopy() {
    return isCopy;
  }

  /** Makes these files the originals. */
  public void renew() {
    if (isCurrent) {
      return;
    }
    try {
      try (DiskFile anchor = disk.open(ANCHOR)) {
        anchor.flush();
      }
      disk.flushDirectory();
      SAVED.replace(disk, read());
    } catch (DiskFullException full) {
      // The next start tries again.
    }
  }

  private Saved read() {
    return new Saved(stampOf(ANCHOR), stampOf(FlushWatermarkFile.FILE).inode());
  }

  private FileStamp stampOf(String name) {
    return disk.exists(name) ? disk.stampOf(name) : new FileStamp(0, 0);
  }
}

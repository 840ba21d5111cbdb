package dev.keel.broker.identity;

import dev.keel.protocol.codec.Codec;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.Loop;

/**
 * The epoch of the map with which this disk's last whole audit of its copies began. While a disk is
 * lost, a revival or a recovery may give up records that it holds, and only an audit tells it so.
 */
public final class LastAudit {
  record Saved(long epoch) {}

  private static final SingleRecordFile<Saved> FILE =
      new SingleRecordFile<>("audit", 1, Codec.of(Saved.class));

  private final Disk disk;
  private final Loop diskLoop;
  private long epoch;

  /** This blocks. */
  public LastAudit(Disk disk, Loop diskLoop) {
    this.disk = disk;
    this.diskLoop = diskLoop;
    this.epoch = FILE.readIfIntact(disk).map(Saved::epoch).orElse(0L);
  }

  public long epoch() {
    return epoch;
  }

  public void advanceTo(long next) {
    epoch = next;
    diskLoop.execute(
        () -> {
          try {
            FILE.replace(disk, new Saved(next));
          } catch (DiskFullException full) {
            // The audit after the next start tries again.
          }
        });
  }
}

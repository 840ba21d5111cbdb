package dev.keel.storage.space;

import dev.keel.protocol.cluster.SealSpace;

/**
 * The free space needed to rewrite the checkpoint and the Raft logs. No file is freed without a new
 * checkpoint, and no journal file without rewriting the Raft logs that begin in it, so this grows
 * with both. Any loop may read it.
 */
public final class MetadataHeadroom {
  private volatile long raftLogHeadroomBytes;
  private volatile long checkpointBytes;

  /** The reserve's size beside this headroom. It is small until the broker has written much. */
  private volatile long fixedReserveBytes = Long.MAX_VALUE;

  /**
   * What must stay free of new topics and groups. It is less than the reserve, so that a device
   * which something else has filled still takes them.
   */
  public long keptFromMetadata(long headroomBytes) {
    return Math.min(headroomBytes / 4, fixedReserveBytes / 2) + bytes();
  }

  /**
   * Every seal leaves space for a second copy of each Raft log. One that no reader waits for also
   * leaves half of the space for what Raft writes between copies.
   */
  public SealSpace sealSpaceWith(long freeBytes) {
    if (freeBytes < raftLogHeadroomBytes / 2) {
      return SealSpace.NONE;
    }
    return freeBytes < raftLogHeadroomBytes / 4 * 3 ? SealSpace.FOR_READERS : SealSpace.FOR_ALL;
  }

  void setFixedReserveBytes(long bytes) {
    fixedReserveBytes = bytes;
  }

  public long bytes() {
    return raftLogHeadroomBytes + checkpointBytes;
  }

  public long checkpointBytes() {
    return checkpointBytes;
  }

  /**
   * Leaves space for a second copy of every Raft log, and as much for what Raft writes between
   * copies. Raft may also take a snapshot at any time, which can be twice as large as the log that
   * made it.
   */
  public void setRaftLogBytes(long allBytes, long largestBytes) {
    raftLogHeadroomBytes = 2 * allBytes + 2 * largestBytes;
  }

  public void setCheckpointBytes(long bytes) {
    checkpointBytes = bytes;
  }
}

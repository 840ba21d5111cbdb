package dev.keel.storage.space;

/**
 * The free space needed to rewrite the checkpoint and the Raft logs. No file is freed without a new
 * checkpoint, and no journal file without rewriting the Raft logs that begin in it, so this grows
 * with both. Any loop may read it.
 */
public final class MetadataHeadroom {
  private volatile long raftLogHeadroomBytes;
  private volatile long checkpointBytes;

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

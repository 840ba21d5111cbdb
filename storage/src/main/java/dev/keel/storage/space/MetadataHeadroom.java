package dev.keel.storage.space;

/**
 * The free space that metadata needs in order to be rewritten. Nothing is freed without a new
 * checkpoint, and no journal file without new copies of the ledgers that begin in it, so this grows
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
   * Leaves room for a second copy of every ledger, and as much for what Raft writes between copies.
   * Raft may also take a snapshot at any time, which can be twice as large as the log that made it.
   */
  public void setRaftLogBytes(long allBytes, long largestBytes) {
    raftLogHeadroomBytes = 2 * allBytes + 2 * largestBytes;
  }

  public void setCheckpointBytes(long bytes) {
    checkpointBytes = bytes;
  }
}

package dev.keel.storage.journal;

import dev.keel.protocol.cluster.VnodeId;

/**
 * Names a group's Raft log, or one of the snapshot chunks that are stored beside it. The journal
 * keeps a chunk as a log of one record, so each is rewritten and deleted by itself.
 *
 * @param chunk the chunk's number, from 1, or 0 for the log
 */
public record RaftLogKey(VnodeId group, long chunk) {
  public static RaftLogKey logOf(VnodeId group) {
    return new RaftLogKey(group, 0);
  }

  public boolean isChunk() {
    return chunk != 0;
  }
}

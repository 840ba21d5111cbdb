package dev.keel.storage;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Durable storage for Raft logs: a list of opaque records for each group. The writes of one turn of
 * the control loop survive a crash atomically, and never without the earlier writes.
 */
public interface RaftLogStore {
  /**
   * What each Raft log held when the broker started. The first call takes it; later ones get none.
   */
  Map<VnodeId, List<Bytes>> takeRecovered();

  void append(VnodeId group, Bytes record);

  /**
   * Replaces a group's whole log, which lets the journal trim the old records. An empty list
   * deletes the log and its chunks.
   */
  void replace(VnodeId group, List<Bytes> records);

  /** The snapshot chunks that are stored beside a group's log, by their numbers. */
  Map<Long, Bytes> chunksOf(VnodeId group);

  /**
   * Stores a chunk under a positive number. It outlives any replacement of the log, so successive
   * snapshots can share it. The store keeps the bytes, and rewrites them by itself.
   */
  void putChunk(VnodeId group, long number, Bytes chunk);

  void deleteChunk(VnodeId group, long number);

  /** Runs {@code task} once all that was written so far is flushed. Tasks keep their order. */
  void afterFlush(Runnable task);

  /** How many journal units are flushed, as of the last {@link #afterFlush} notification. */
  long journalUnits();

  /**
   * Sets the owner that is asked to {@link #replace} a log whose old records keep the journal from
   * being trimmed.
   */
  void onRewriteRequested(Consumer<VnodeId> owner);
}

package dev.keel.storage;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.VnodeId;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The control plane's side of the journal: for each Raft group, a durable list of opaque records.
 * All that is written in one turn of the control loop survives a crash together or not at all, and
 * never without what was written before it.
 */
public interface RaftLogStore {
  /**
   * What each ledger held when the broker started. The first call takes it; later ones get none.
   */
  Map<VnodeId, List<Bytes>> takeRecovered();

  void append(VnodeId group, Bytes record);

  /** Replaces all of a ledger's records, which lets the journal forget them. None deletes it. */
  void replace(VnodeId group, List<Bytes> records);

  /** Runs {@code task} once all that was written so far is flushed. Tasks keep their order. */
  void afterFlush(Runnable task);

  /** How far the journal is flushed, as far as the tasks of {@link #afterFlush} have been told. */
  long journalUnits();

  /** Names who is asked to {@link #replace} a ledger whose old records keep the journal long. */
  void onRewriteRequested(Consumer<VnodeId> owner);
}

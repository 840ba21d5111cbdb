package dev.keel.broker.raft.api;

import dev.keel.common.Done;
import dev.keel.protocol.result.Callback;

/** Keeps the flush watermarks that come ahead of the peers' Raft messages. */
public interface WatermarkStore {
  /** Flushes all that have been received so far, and answers later, on the control loop. */
  void flush(Callback<Done> done);
}

package dev.keel.broker.raft.log;

import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;

/** Builds MicroRaft's own objects: log entries, snapshots and messages. */
public final class MicroRaftModels {
  public static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  private MicroRaftModels() {}
}

package dev.keel.broker.raft;

import dev.keel.protocol.cluster.DiskId;
import io.microraft.RaftEndpoint;

/** A replica as MicroRaft names it. */
record Endpoint(DiskId disk) implements RaftEndpoint {
  static DiskId diskOf(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).disk();
  }

  @Override
  public Object getId() {
    return disk;
  }
}

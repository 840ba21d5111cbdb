package dev.keel.broker.raft;

import dev.keel.protocol.cluster.Tenure;
import io.microraft.RaftEndpoint;

/** A replica as MicroRaft names it. */
record Endpoint(Tenure tenure) implements RaftEndpoint {
  static Tenure tenureOf(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).tenure();
  }

  @Override
  public Object getId() {
    return tenure;
  }
}

package dev.keel.broker.raft;

import dev.keel.protocol.cluster.Tenure;
import io.microraft.RaftEndpoint;
import org.jspecify.annotations.Nullable;

/** A replica as MicroRaft names it. */
record Endpoint(Tenure tenure) implements RaftEndpoint {
  static Tenure tenureOf(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).tenure();
  }

  @Override
  public Object getId() {
    return tenure;
  }

  // MicroRaft looks a replica up several times for each message, so these make no virtual calls.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Endpoint(Tenure that)
        && tenure.disk().value() == that.disk().value()
        && tenure.since() == that.since();
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(tenure.disk().value()) + Long.hashCode(tenure.since());
  }
}

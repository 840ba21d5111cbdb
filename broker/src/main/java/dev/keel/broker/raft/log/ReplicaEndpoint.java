package dev.keel.broker.raft.log;

import dev.keel.protocol.cluster.ReplicaIncarnation;
import io.microraft.RaftEndpoint;
import org.jspecify.annotations.Nullable;

/** A replica incarnation as a MicroRaft endpoint. */
public record ReplicaEndpoint(ReplicaIncarnation incarnation) implements RaftEndpoint {
  public static ReplicaIncarnation incarnationOf(RaftEndpoint endpoint) {
    return ((ReplicaEndpoint) endpoint).incarnation();
  }

  @Override
  public Object getId() {
    return incarnation;
  }

  // MicroRaft looks a replica up several times for each message, so these make no virtual calls.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ReplicaEndpoint(ReplicaIncarnation that)
        && incarnation.disk().value() == that.disk().value()
        && incarnation.since() == that.since();
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(incarnation.disk().value()) + Long.hashCode(incarnation.since());
  }
}

package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.wire.DataRequest;
import java.util.function.Supplier;

/** Calls a broker's data plane, through a third broker if the link to it is cut. */
public record ForwardingCaller(
    DiskId self, ConnectionPool connections, Supplier<ClusterView> view) {
  /** Makes one attempt, as {@link ConnectionPool#call} does. */
  public <R> void call(DiskId peer, DataRequest<R> request, Callback<R> done) {
    DiskId forwarder = connections.forwarderTo(peer, view.get());
    if (forwarder == null) {
      connections.call(peer, request, done);
    } else {
      connections.call(forwarder, new DataRequest.Forward<>(self, peer, request), done);
    }
  }
}

package dev.keel.protocol.wire;

import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;

/** Requests about the cluster itself. */
public sealed interface ClusterRequest<R> extends Request<R> {
  /** Founds a cluster of the brokers that have found each other, if there are enough of them. */
  record Init(int expectedBrokers, int vnodes, int maxRecordBytes)
      implements ClusterRequest<ClusterView> {}

  /** Asks any broker for its picture of the cluster. */
  record View() implements ClusterRequest<ClusterView> {}

  /** Asks the root's leader to put a broker on the roster, or to note its new address. */
  record Register(Broker broker) implements ClusterRequest<ClusterMap>, BetweenBrokers {}
}

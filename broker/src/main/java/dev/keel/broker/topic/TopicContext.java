package dev.keel.broker.topic;

import dev.keel.broker.monitoring.VnodeEventLog;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.ForwardingCaller;
import dev.keel.runtime.rpc.RetryBudget;
import java.util.function.Supplier;

/**
 * The dependencies that the components of a topic leader share, for one term.
 *
 * @param replicas connections to the brokers' data planes
 */
public record TopicContext(
    Loop loop,
    DiskId self,
    VnodeId vnode,
    Leadership<TopicCommand, Done> leadership,
    TopicStateMachine topics,
    ConnectionPool replicas,
    RetryBudget retries,
    VnodeEventLog events,
    Supplier<ClusterView> view) {
  public ClusterMap map() {
    return view.get().map();
  }

  /** The same connections, and a way round those that are cut. */
  public ForwardingCaller replicasByAnyPath() {
    return new ForwardingCaller(self, replicas, view);
  }

  /** Whether a broker is up according to both gossip and this broker's own connection. */
  public boolean isUsable(DiskId disk) {
    return view.get().isUp(disk) && !replicas.isDown(disk);
  }
}

package dev.keel.broker.topic;

import dev.keel.broker.raft.api.Leadership;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Done;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.RetryBudget;
import java.util.function.Supplier;

/**
 * What the parts of a topic leader work with, for one term.
 *
 * @param replicas links to the brokers' data planes
 */
public record TopicContext(
    Loop loop,
    DiskId self,
    VnodeId vnode,
    Leadership<TopicCommand, Done> leadership,
    TopicStateMachine topics,
    ConnectionPool replicas,
    RetryBudget retries,
    Supplier<ClusterView> view) {
  public ClusterMap map() {
    return view.get().map();
  }

  /** Whether neither gossip nor this broker's own link takes a broker for down. */
  public boolean isUsable(DiskId disk) {
    return view.get().isUp(disk) && !replicas.isDown(disk);
  }
}

package dev.keel.broker.topic;

import dev.keel.broker.monitoring.VnodeEventLog;
import dev.keel.broker.raft.api.Leadership;
import dev.keel.broker.topic.state.TopicCommand;
import dev.keel.broker.topic.state.TopicStateMachine;
import dev.keel.common.Done;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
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

  /**
   * As gossip has it. A broker that has been away since this one started is known only to the
   * vnode.
   */
  public Tenure tenureOf(DiskId disk) {
    Tenure heard = view.get().tenureOf(disk);
    return heard.equals(Tenure.FIRST) ? topics.holders().of(disk).tenure() : heard;
  }

  /**
   * Whether the copies of sealed segments that a disk has completed are known to be there still.
   */
  public boolean countsSealedCopiesOf(DiskId disk) {
    return topics.holders().of(disk).admits(tenureOf(disk));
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

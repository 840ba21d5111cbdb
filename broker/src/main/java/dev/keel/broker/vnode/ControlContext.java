package dev.keel.broker.vnode;

import dev.keel.broker.access.EndSigner;
import dev.keel.broker.group.CommitLinger;
import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.liveness.QuorumCheck;
import dev.keel.broker.monitoring.VnodeEventLog;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.RetryBudget;
import dev.keel.runtime.rpc.VnodeRouter;
import java.util.function.Supplier;

/**
 * The dependencies that a broker's vnodes share. All are confined to the control loop.
 *
 * @param replicas connections to the brokers' data planes
 * @param router routes requests to other vnodes' leaders
 */
public record ControlContext(
    Loop loop,
    DiskId self,
    BrokerId brokerName,
    ConnectionPool replicas,
    VnodeRouter router,
    RetryBudget retries,
    CommitLinger commitLinger,
    QuorumCheck quorumCheck,
    EndSigner endSigner,
    VnodeEventLog events,
    MetadataSettings metadata,
    Supplier<ClusterView> view) {}

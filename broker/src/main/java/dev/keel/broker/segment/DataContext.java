package dev.keel.broker.segment;

import dev.keel.broker.identity.DurableWatermarks;
import dev.keel.broker.monitoring.TrafficMetrics;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.VnodeRouter;
import dev.keel.storage.SegmentStore;

/**
 * The dependencies that the components of the data plane share. All are confined to the data loop.
 *
 * @param peers connections to other brokers' data planes
 * @param router routes requests to vnode leaders
 */
public record DataContext(
    Loop loop,
    DiskId self,
    Boot boot,
    SegmentStore store,
    DurableWatermarks watermarks,
    ConnectionPool peers,
    VnodeRouter router,
    TrafficMetrics traffic,
    long maxSegmentRecords) {}

package dev.keel.broker.segment;

import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.VnodeRouter;
import dev.keel.storage.SegmentStore;

/**
 * What the parts of the data plane work with. All of it belongs to the data loop.
 *
 * @param peers links to other brokers' data planes
 * @param router the way to vnode leaders
 */
public record DataContext(
    Loop loop,
    DiskId self,
    Boot boot,
    SegmentStore store,
    ConnectionPool peers,
    VnodeRouter router) {}

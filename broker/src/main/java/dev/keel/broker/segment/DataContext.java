package dev.keel.broker.segment;

import dev.keel.broker.monitoring.TrafficMetrics;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.DiskProgress;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.SegmentDescriptor;
import dev.keel.runtime.Loop;
import dev.keel.runtime.rpc.ConnectionPool;
import dev.keel.runtime.rpc.ForwardingCaller;
import dev.keel.runtime.rpc.VnodeRouter;
import dev.keel.storage.SegmentStore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
    Supplier<ClusterView> view,
    SegmentStore store,
    ConnectionPool peers,
    ForwardingCaller peersByAnyPath,
    VnodeRouter router,
    TrafficMetrics traffic,
    long maxSegmentRecords) {
  /** This broker's own, which never changes while it runs. */
  Tenure tenure() {
    return view.get().tenureOf(self);
  }

  /** It covers every change whose flush this loop has heard of. */
  public DiskProgress progress() {
    return new DiskProgress(tenure(), new FlushWatermark(self, boot, store.journalUnits()));
  }

  /** Stores a descriptor beside its copy, unless that has one with the same or later settings. */
  void describe(SegmentDescriptor descriptor) {
    SegmentId segment = descriptor.segment().id();
    SegmentDescriptor stored = SegmentDescriptor.decode(store.descriptor(segment));
    if (stored == null || stored.settingsVersion() < descriptor.settingsVersion()) {
      store.describe(segment, descriptor.encode());
    }
  }

  /**
   * Lets a vnode's recovery tell a lone copy's records from a failed writer's tail. It removes a
   * mark on records that the seal includes.
   */
  void noteSealedEnd(SegmentId segment, long end) {
    SegmentDescriptor stored = SegmentDescriptor.decode(store.descriptor(segment));
    if (stored != null && !stored.sealedAt(end).equals(stored)) {
      store.describe(segment, stored.sealedAt(end).encode());
    }
  }

  /**
   * Such a segment takes no more records, whether or not it has a copy here that could be fenced.
   */
  boolean predatesRecovery(@Nullable SegmentDescriptor descriptor) {
    return descriptor != null
        && router
            .ring()
            .predatesRecovery(descriptor.topic().value(), descriptor.segment().id().number());
  }
}

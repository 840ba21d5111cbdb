package dev.keel.broker.liveness.gossip;

import dev.keel.broker.cluster.map.ClusterMapStore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that is derived from every member's state and the cluster map, and is derived again only
 * after one of those has changed. So periodic work does not grow with the cluster.
 */
public final class MembershipCache<T> {
  private final MemberList members;
  private final ClusterMapStore mapStore;
  private final Supplier<T> derive;
  private @Nullable T value;
  private long version;
  private long epoch;

  public MembershipCache(MemberList members, ClusterMapStore mapStore, Supplier<T> derive) {
    this.members = members;
    this.mapStore = mapStore;
    this.derive = derive;
  }

  public T get() {
    if (value == null || version != members.version() || epoch != mapStore.epoch()) {
      version = members.version();
      epoch = mapStore.epoch();
      value = derive.get();
    }
    return value;
  }
}

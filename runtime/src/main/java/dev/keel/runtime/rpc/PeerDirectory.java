package dev.keel.runtime.rpc;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a {@link ConnectionPool} needs to know of the cluster. */
public interface PeerDirectory {
  /** Where the broker with this disk is now. */
  Optional<Address> addressOf(DiskId disk);

  /** The brokers that can be asked whether this one responds. */
  default List<DiskId> watchersOf(DiskId disk) {
    return List.of();
  }

  /** The caller's own cluster, if it knows that. It calls no disk in any other. */
  default @Nullable ClusterId cluster() {
    return null;
  }

  /** Hears a broker's lineage, and says whether the caller has now moved to that cluster. */
  default boolean follow(ClusterLineage lineage) {
    return false;
  }

  /** For a broker, which has a view of the whole cluster, or none yet. */
  static PeerDirectory of(Supplier<@Nullable ClusterView> views) {
    return new PeerDirectory() {
      @Override
      public Optional<Address> addressOf(DiskId disk) {
        return Optional.ofNullable(views.get()).flatMap(view -> view.addressOf(disk));
      }

      @Override
      public @Nullable ClusterId cluster() {
        ClusterView view = views.get();
        return view == null ? null : view.map().id();
      }

      @Override
      public List<DiskId> watchersOf(DiskId disk) {
        ClusterView view = views.get();
        return view == null ? List.of() : view.map().watchersOf(disk);
      }
    };
  }
}

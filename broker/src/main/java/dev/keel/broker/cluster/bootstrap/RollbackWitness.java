package dev.keel.broker.cluster.bootstrap;

import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.identity.WatermarkTracker;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskHistory;
import dev.keel.protocol.cluster.DiskId;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Compares other disks with the flush watermarks that this broker has seen of them. */
public final class RollbackWitness {
  private final WatermarkTracker watermarks;
  private final ClusterMapStore mapStore;
  private final Set<DiskId> behind = new HashSet<>();
  private final Set<DiskId> confirmed = new HashSet<>();

  public RollbackWitness(WatermarkTracker watermarks, ClusterMapStore mapStore) {
    this.watermarks = watermarks;
    this.mapStore = mapStore;
  }

  /** Answers whether the disk has lost writes that this broker saw flushed. */
  public void examine(DiskHistory history, Consumer<Boolean> isBehind) {
    DiskId disk = history.disk();
    watermarks.watermarksOf(
        disk,
        seen -> {
          boolean lostWrites = seen.stream().anyMatch(history::isBehind);
          behind.remove(disk);
          confirmed.remove(disk);
          if (!seen.isEmpty()) {
            (lostWrites ? behind : confirmed).add(disk);
          }
          behind.removeIf(other -> !isInUse(other));
          confirmed.removeIf(other -> !isOnRoster(other));
          isBehind.accept(lostWrites);
        });
  }

  /** Whether half of the roster's disks are behind, counting those that are not yet rebuilt. */
  boolean isHalfBehind() {
    ClusterMap map = mapStore.current();
    return map != null && 2 * behind.size() >= map.roster().size();
  }

  /**
   * Whether most peers are behind, even if so many more prove sound. In a large cluster a broker
   * has watermarks of a few peers only, so this counts just those.
   */
  boolean areMostBehind(long moreSound) {
    return behind.size() > Math.max(1, confirmed.size() + moreSound);
  }

  private boolean isInUse(DiskId disk) {
    ClusterMap map = mapStore.current();
    return isOnRoster(disk) || (map != null && map.hasReplicaOn(disk));
  }

  private boolean isOnRoster(DiskId disk) {
    ClusterMap map = mapStore.current();
    return map != null && map.broker(disk).isPresent();
  }
}

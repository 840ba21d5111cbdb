package dev.keel.broker.cluster.bootstrap;

import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.identity.WatermarkTracker;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.wire.ClusterRequest.CheckDisk;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Compares other disks with the flush watermarks that this broker has seen of them, and their maps
 * with its own.
 */
public final class RollbackWitness {
  private final DiskId self;
  private final WatermarkTracker watermarks;
  private final ClusterMapStore mapStore;
  private final Set<DiskId> behind = new HashSet<>();
  private final Set<DiskId> confirmed = new HashSet<>();
  private final Set<BrokerId> ofAnotherHistory = new HashSet<>();

  public RollbackWitness(DiskId self, WatermarkTracker watermarks, ClusterMapStore mapStore) {
    this.self = self;
    this.watermarks = watermarks;
    this.mapStore = mapStore;
  }

  /** Answers whether the disk has lost writes that this broker saw flushed. */
  void examine(DiskHistory history, Consumer<Boolean> isBehind) {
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

  /**
   * The same for a peer that has answered this broker's check. It is also behind if its map lacks a
   * change of the roster that {@code asked}, this broker's map at the time, has. That needs no
   * watermark, so it shows for a restored disk that this broker never met.
   */
  void examine(CheckDisk.Verdict verdict, ClusterMap asked, Consumer<Boolean> isBehind) {
    DiskId disk = verdict.history().disk();
    boolean mapsDisagree =
        verdict.epoch() <= asked.epoch()
            ? verdict.onRoster() && !asked.uses(disk)
            : verdict.neverHadCaller() && asked.broker(self).isPresent();
    examine(
        verdict.history(),
        lostWrites -> {
          ofAnotherHistory.removeIf(
              peer -> peer.equals(verdict.peer()) || asked.brokerNamed(peer).isEmpty());
          if (mapsDisagree && !behind.contains(disk)) {
            ofAnotherHistory.add(verdict.peer());
            confirmed.remove(disk);
          }
          isBehind.accept(lostWrites || mapsDisagree);
        });
  }

  boolean isBehind(DiskId disk) {
    return behind.contains(disk);
  }

  /** By disk and not by name, since empty stand-ins vouch for no history. */
  boolean areMostWith(ClusterMap map, Predicate<DiskId> isUp) {
    List<DiskId> serving = map.serving().stream().map(Broker::disk).toList();
    return 2 * serving.stream().filter(isUp.and(disk -> !isBehind(disk))).count() > serving.size();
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
    return behind.size() + ofAnotherHistory.size() > Math.max(1, confirmed.size() + moreSound);
  }

  private boolean isInUse(DiskId disk) {
    ClusterMap map = mapStore.current();
    return map != null && map.uses(disk);
  }

  private boolean isOnRoster(DiskId disk) {
    ClusterMap map = mapStore.current();
    return map != null && map.broker(disk).isPresent();
  }
}

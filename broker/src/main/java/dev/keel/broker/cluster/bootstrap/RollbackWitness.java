package dev.keel.broker.cluster.bootstrap;

import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.broker.identity.WatermarkTracker;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskHistory;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import dev.keel.protocol.wire.ClusterRequest.CheckDisk;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares other disks with the flush watermarks that this broker has seen of them, and their maps
 * with its own.
 */
public final class RollbackWitness {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackWitness.class);

  private final DiskId self;
  private final WatermarkTracker watermarks;
  private final ClusterMapStore mapStore;
  private final Map<DiskId, DiskHistory> behind = new LinkedHashMap<>();
  private final Map<DiskId, List<Boot>> lostBoots = new HashMap<>();
  private final Set<DiskId> confirmed = new HashSet<>();

  /** The disks found sound since the last was found behind. */
  private final Set<DiskId> soundSince = new HashSet<>();

  private final Set<BrokerId> ofAnotherHistory = new HashSet<>();

  /**
   * The disks that a recovery has given up, and that still have all that they were seen to flush.
   */
  private final Set<DiskId> intactButFenced = new HashSet<>();

  /** The peers that run on such a disk, with its old map. */
  private final Set<BrokerId> fencedPeers = new HashSet<>();

  /** The disks whose rollbacks are settled, and the boot of each that has been told so. */
  private final Map<DiskId, Optional<Boot>> settled = new HashMap<>();

  public RollbackWitness(DiskId self, WatermarkTracker watermarks, ClusterMapStore mapStore) {
    this.self = self;
    this.watermarks = watermarks;
    this.mapStore = mapStore;
  }

  /** Answers whether the disk has lost writes that this broker saw flushed. */
  void examine(DiskHistory history, Consumer<Boolean> isBehind) {
    DiskId disk = history.disk();
    watermarks.unsettledWatermarksOf(
        disk,
        seen -> {
          List<Boot> lost =
              seen.stream().filter(history::isBehind).map(FlushWatermark::boot).toList();
          boolean lostWrites = !lost.isEmpty();
          if (lostWrites && !isBehind(disk)) {
            soundSince.clear();
          } else if (!lostWrites && areAnyBehind()) {
            soundSince.add(disk);
          }
          behind.remove(disk);
          confirmed.remove(disk);
          intactButFenced.remove(disk);
          if (lostWrites) {
            behind.put(disk, history);
            lostBoots.put(disk, lost);
          } else if (!seen.isEmpty()) {
            confirmed.add(disk);
          }
          if (confirmed.contains(disk)) {
            intactButFenced.add(disk);
          }
          intactButFenced.removeIf(other -> fencedSince(other) == 0);
          behind.keySet().removeIf(other -> !isInUse(other));
          confirmed.removeIf(other -> !isOnRoster(other));
          isBehind.accept(lostWrites);
          forgetRollbacksOfAFew();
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
          boolean wasFenced = fencedPeers.remove(verdict.peer());
          fencedPeers.removeIf(peer -> asked.brokerNamed(peer).isEmpty());
          if (mapsDisagree && verdict.epoch() < fencedSince(disk)) {
            fencedPeers.add(verdict.peer());
            if (!wasFenced) {
              LOG.warn(
                  "Broker {} runs on a data directory that a recovery has given up, and counts in no quorum until it has joined anew. If this broker waits, start that one with its latest directory, or an empty one.",
                  verdict.peer());
            }
          } else if (mapsDisagree && !isBehind(disk)) {
            ofAnotherHistory.add(verdict.peer());
            confirmed.remove(disk);
          }
          isBehind.accept(lostWrites || mapsDisagree);
        });
  }

  /**
   * The epoch by which a recovery had given up a disk that has been examined, or zero. It is zero
   * too if the disk is behind or was never seen, since it may then be a restored copy.
   */
  long fencedSince(DiskId disk) {
    ClusterMap map = mapStore.current();
    return map != null && intactButFenced.contains(disk) ? map.fencedByAnyRecoverySince(disk) : 0;
  }

  boolean isBehind(DiskId disk) {
    return behind.containsKey(disk);
  }

  /** Those of the last rollback that was found, settled or not. */
  List<Boot> lostBootsOf(DiskId disk) {
    return lostBoots.getOrDefault(disk, List.of());
  }

  boolean areAnyBehind() {
    return !behind.isEmpty();
  }

  /** One boot must still hear of it, since its continuity proof may have gone back too. */
  boolean tellsOfSettledRollback(DiskHistory caller) {
    Optional<Boot> boot = Optional.of(caller.boot());
    return settled.computeIfPresent(
            caller.disk(), (disk, told) -> told.isEmpty() || told.equals(boot) ? boot : null)
        != null;
  }

  @Nullable Boot latestBootOf(DiskId disk) {
    return watermarks.latestBootOf(disk);
  }

  void noteRestoredAloneThrough(Boot lost) {
    watermarks.noteRestoredAloneThrough(lost);
  }

  boolean needsWordOf(DiskId disk) {
    return areAnyBehind() && !isBehind(disk) && !soundSince.contains(disk);
  }

  /**
   * Once most disks have since been found sound, the cluster was not restored. Remembered, the
   * restores of single disks would add up to half.
   */
  private void forgetRollbacksOfAFew() {
    ClusterMap map = mapStore.current();
    if (map != null
        && areAnyBehind()
        && !areMostBehind(0)
        && areMostWith(map, disk -> disk.equals(self) || soundSince.contains(disk))) {
      behind.values().forEach(watermarks::forgetRollbackOf);
      confirmed.addAll(behind.keySet());
      behind.keySet().forEach(disk -> settled.put(disk, Optional.empty()));
      behind.clear();
    }
  }

  /**
   * Until an old copy has served, its watermarks may be of rollbacks that its peers have settled.
   */
  void noteOwnRollback(boolean hasServed) {
    if (!hasServed) {
      watermarks.forgetPeers();
      behind.clear();
    }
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
   * has watermarks of a few peers only, so this counts just those. Disks that a recovery has given
   * up are no sign of a restore by themselves.
   */
  boolean areMostBehind(long moreSound) {
    int restored = behind.size() + ofAnotherHistory.size();
    return restored > 0
        && restored + fencedPeers.size() > Math.max(1, confirmed.size() + moreSound);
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

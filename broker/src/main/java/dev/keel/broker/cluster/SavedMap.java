package dev.keel.broker.cluster;

import dev.keel.broker.identity.Identity;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.runtime.Disk;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This broker's copy of the cluster's map. A map is on disk before anything acts on it, and the
 * first one ties the disk to its cluster for good.
 */
final class SavedMap {
  private static final Duration SCRUB_PERIOD = Duration.ofSeconds(10);
  private final Disk disk;
  private final Loop loop;
  private final Loop diskLoop;
  private final List<Runnable> listeners = new ArrayList<>();
  private @Nullable ClusterMap current;
  private @Nullable ClusterMap newest;

  /** What the file should hold. It belongs to the disk's loop. */
  private Identity identity;

  SavedMap(Identity identity, Disk disk, Loop loop, Loop diskLoop) {
    this.identity = identity;
    this.disk = disk;
    this.loop = loop;
    this.diskLoop = diskLoop;
    this.current = identity.map();
    this.newest = identity.map();
    diskLoop.execute(() -> diskLoop.every(SCRUB_PERIOD, () -> this.identity.mendOn(disk)));
  }

  @Nullable ClusterMap current() {
    return current;
  }

  @Nullable ClusterId cluster() {
    return current == null ? null : current.id();
  }

  long epoch() {
    return current == null ? 0 : current.epoch();
  }

  /** Whether this broker has a cluster, or will have once a save that is under way ends. */
  boolean isSpokenFor() {
    return newest != null;
  }

  /** Whether a map of this cluster and epoch would be adopted. */
  boolean wants(ClusterId cluster, long epoch) {
    return newest == null || (newest.id().equals(cluster) && newest.epoch() < epoch);
  }

  void onChange(Runnable listener) {
    listeners.add(listener);
  }

  void offer(ClusterMap map) {
    offer(map, () -> {});
  }

  /** Adopts {@code map} if it is wanted. {@code then} runs once no earlier save is outstanding. */
  void offer(ClusterMap map, Runnable then) {
    if (wants(map.id(), map.epoch())) {
      newest = map;
      diskLoop.execute(() -> save(map));
    }
    diskLoop.execute(() -> loop.execute(then));
  }

  /** Runs on the disk's loop. */
  private void save(ClusterMap map) {
    identity = identity.with(map);
    identity.saveTo(disk);
    loop.execute(
        () -> {
          current = map;
          listeners.forEach(Runnable::run);
        });
  }
}

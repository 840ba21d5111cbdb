package dev.keel.broker.cluster.map;

import dev.keel.broker.identity.DiskIdentity;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.ClusterId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Era;
import dev.keel.protocol.cluster.MemberState;
import dev.keel.protocol.cluster.VnodeId;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.Disk;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.Loop;
import dev.keel.storage.space.DiskFullRetries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This broker's copy of the cluster's map. A map is on disk before anything acts on it, and the
 * first one ties the disk to its cluster, and to those that recoveries make of it.
 */
public final class ClusterMapStore {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterMapStore.class);
  private static final Duration SCRUB_PERIOD = Duration.ofSeconds(10);

  /** Nothing tells these cases apart, and in the first its watermarks would condemn sound disks. */
  private static final Failure FORGOTTEN =
      Failure.refused(
          ErrorCode.WRONG_CLUSTER,
          "The cluster has no record of this data directory: it was restored from a backup that is older, its root was recovered just after this broker joined, or this broker left long ago. Start it with an empty directory.");

  private final DiskId self;
  private final Disk disk;
  private final Loop loop;
  private final Loop diskLoop;
  private final List<Runnable> listeners = new ArrayList<>();
  private final PeerEpochs peerEpochs;
  private @Nullable ClusterMap current;
  private @Nullable ClusterMap newest;
  private Era promised;
  private boolean warnedOfRestore;
  private Runnable onPromise = () -> {};
  private Consumer<Failure> onMustStop = failure -> {};

  // These belong to the disk's loop.
  private final List<Runnable> awaitingSave = new ArrayList<>();
  private DiskIdentity identity;
  private boolean awaitingFreeSpace;

  public ClusterMapStore(DiskIdentity identity, Disk disk, Loop loop, Loop diskLoop) {
    this.identity = identity;
    this.disk = disk;
    this.loop = loop;
    this.diskLoop = diskLoop;
    this.peerEpochs = new PeerEpochs(loop);
    this.current = identity.map();
    this.newest = identity.map();
    this.self = identity.disk();
    this.promised = Objects.requireNonNullElse(identity.promised(), Era.FIRST);
    diskLoop.execute(() -> diskLoop.every(SCRUB_PERIOD, this::repairIfDamaged));
  }

  public @Nullable ClusterMap current() {
    return current;
  }

  /** The {@linkplain ClusterLineage#origin origin}, by which gossip knows the cluster. */
  public @Nullable ClusterId cluster() {
    return current == null ? null : current.lineage().origin();
  }

  public long epoch() {
    return current == null ? 0 : current.epoch();
  }

  /** Whether this broker has a cluster, or will have once a save that is under way ends. */
  public boolean hasOrIsSavingMap() {
    return newest != null;
  }

  /** Whether a map of this origin and epoch may be adopted. */
  public boolean wants(ClusterId cluster, long epoch) {
    return newest == null
        || (newest.lineage().origin().equals(cluster)
            && newest.epoch() < epoch
            && !promised.isAfter(Era.of(epoch)));
  }

  public PeerEpochs peerEpochs() {
    return peerEpochs;
  }

  /** Notes the epoch that a broker of this cluster has gossiped. */
  public void hear(DiskId peer, long epoch) {
    if (current != null) {
      peerEpochs.hear(peer, epoch, current);
    }
  }

  /** No map of an era before this one is adopted. */
  public Era promised() {
    Era reached = Era.of(newest == null ? 0 : newest.epoch());
    return promised.isAfter(reached) ? promised : reached;
  }

  /** Whether a recovery of the root has been begun, and its map has not come. */
  public boolean awaitsPromisedEra() {
    return promised.isAfter(Era.of(epoch()));
  }

  /**
   * Promises to adopt no map of an earlier era, unless that era or a later one has been promised.
   *
   * @param then runs once the promise, and every map that came before it, is on disk
   */
  public boolean promise(Era era, Runnable then) {
    if (!era.isAfter(promised())) {
      return false;
    }
    promised = era;
    diskLoop.execute(() -> store(identity.promising(era)));
    afterSave(then);
    onPromise.run();
    return true;
  }

  /** Notes a broker that may be about to make the first map, and then runs {@code then}. */
  public void saveInitializer(MemberState initializer, Runnable then) {
    diskLoop.execute(() -> store(identity.withInitializer(initializer)));
    afterSave(then);
  }

  public void onPromise(Runnable listener) {
    onPromise = listener;
  }

  /** Names who is told of a map that has no record of this disk, or shows {@link LostOrders}. */
  public void onMustStop(Consumer<Failure> listener) {
    onMustStop = listener;
  }

  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Adopts {@code map} if it is wanted. */
  public void offer(ClusterMap map) {
    if (!wants(map.lineage().origin(), map.epoch())
        || (newest != null && !continues(map, newest))) {
      return;
    }
    if (newest != null && isLeftOutOf(map, newest)) {
      if (!warnedOfRestore) {
        warnedOfRestore = true;
        LOG.warn(
            "The cluster has been restored from a backup, and this data directory is later than that, so it stays out. Start this broker with an empty one.");
      }
      return;
    }
    if (newest != null && newest.hasRecordOf(self) && !map.hasRecordOf(self)) {
      onMustStop.accept(FORGOTTEN);
      return;
    }
    Optional<VnodeId> diverged =
        newest != null && Era.of(map.epoch()).isAfter(Era.of(newest.epoch()))
            ? LostOrders.groupsIn(newest, map, self).findFirst()
            : Optional.empty();
    if (diverged.isPresent()) {
      onMustStop.accept(LostOrders.failure(diverged.get()));
    } else {
      newest = map;
      diskLoop.execute(() -> store(identity.with(map)));
    }
  }

  /** The same, and {@code then} runs once no earlier save is outstanding. */
  public void offer(ClusterMap map, Runnable then) {
    offer(map);
    afterSave(then);
  }

  /**
   * A recovery of the root that was cut short may have given a few brokers an id. Its repeat
   * prevails.
   */
  private boolean continues(ClusterMap map, ClusterMap held) {
    return map.id().equals(held.id())
        || map.lineage().supersedes(held.lineage())
        || (Era.of(map.epoch()).isAfter(Era.of(held.epoch())) && map.broker(self).isPresent());
  }

  /** A disk of the history that a restore has ended would bring its replicas and tokens along. */
  private boolean isLeftOutOf(ClusterMap map, ClusterMap held) {
    return map.broker(self).isEmpty() && map.lacksAJoinOf(held);
  }

  private void afterSave(Runnable then) {
    diskLoop.execute(
        () -> {
          if (awaitingFreeSpace) {
            awaitingSave.add(then);
          } else {
            loop.execute(then);
          }
        });
  }

  private void store(DiskIdentity next) {
    identity = next;
    if (!awaitingFreeSpace) {
      save();
    }
  }

  private void save() {
    try {
      identity.saveTo(disk);
    } catch (DiskFullException full) {
      awaitingFreeSpace = true;
      diskLoop.schedule(DiskFullRetries.WRITE, this::save);
      return;
    }
    awaitingFreeSpace = false;
    ClusterMap map = identity.map();
    loop.execute(
        () -> {
          if (map != null && !map.equals(current)) {
            current = map;
            peerEpochs.onNewMap();
            listeners.forEach(Runnable::run);
          }
        });
    awaitingSave.forEach(loop::execute);
    awaitingSave.clear();
  }

  /**
   * Rewrites a damaged identity file, which would make the next start quarantine the whole disk.
   */
  private void repairIfDamaged() {
    if (!awaitingFreeSpace && !DiskIdentity.isIntactOn(disk)) {
      save();
    }
  }
}

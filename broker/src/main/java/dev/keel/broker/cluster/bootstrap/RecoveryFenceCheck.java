package dev.keel.broker.cluster.bootstrap;

import dev.keel.broker.cluster.map.ClusterMapStore;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.ClusterRequest.CheckDisk;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a disk that a recovery has given up from starting on its old map. Several such disks may be
 * a quorum of that map's roster, and would serve the history that the recovery has ended.
 *
 * <p>A disk that its peers find to be an old copy is exempt, since a restore may go back to before
 * a recovery.
 */
final class RecoveryFenceCheck {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryFenceCheck.class);

  static final Failure FENCED =
      Failure.refused(
          ErrorCode.CONFLICT,
          "A recovery has given up this data directory, and too few brokers of the recovered cluster are up for it to join anew. Start them with their latest directories, also those that stood in for lost ones. Or, if all brokers were to be restored to before the recovery, stop them all, and empty those directories.");

  private final ClusterMapStore mapStore;

  private final Map<BrokerId, Long> fencingEpochs = new HashMap<>();

  RecoveryFenceCheck(ClusterMapStore mapStore) {
    this.mapStore = mapStore;
  }

  void hear(CheckDisk.Verdict verdict) {
    if (verdict.fencedSince() <= mapStore.epoch()) {
      fencingEpochs.remove(verdict.peer());
    } else if (fencingEpochs.put(verdict.peer(), verdict.fencedSince()) == null) {
      LOG.warn(
          "Broker {} says that a recovery has given up this data directory. It joins anew once most brokers run with their latest directories, also those that stood in for lost ones. If all were to be restored to before the recovery, stop them all, and empty that broker's directory.",
          verdict.peer());
    }
  }

  boolean isFencedBy(BrokerId peer) {
    return fencingEpochs.getOrDefault(peer, 0L) > mapStore.epoch();
  }

  boolean awaitsRecoveredMap() {
    return fencingEpochs.keySet().stream().anyMatch(this::isFencedBy);
  }
}

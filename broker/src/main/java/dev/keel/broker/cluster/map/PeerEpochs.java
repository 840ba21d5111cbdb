package dev.keel.broker.cluster.map;

import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the peers that go on gossiping another epoch than this broker's. Within one history, the
 * older map gives way as soon as the two brokers meet.
 */
public final class PeerEpochs {
  private static final Duration TIME_TO_AGREE = Duration.ofSeconds(5);

  private record Disagreement(long firstNanos, long lastNanos) {}

  private final Loop loop;
  private final Map<DiskId, Disagreement> disagreements = new HashMap<>();

  PeerEpochs(Loop loop) {
    this.loop = loop;
  }

  /** Whether its last message since this broker's map changed had another epoch. */
  public boolean hasAnotherMap(DiskId peer) {
    return disagreements.containsKey(peer);
  }

  public boolean keepsAnotherMap(DiskId peer) {
    Disagreement seen = disagreements.get(peer);
    return seen != null && seen.lastNanos() - seen.firstNanos() >= TIME_TO_AGREE.toNanos();
  }

  void hear(DiskId peer, long epoch, ClusterMap held) {
    if (epoch == held.epoch()) {
      disagreements.remove(peer);
    } else if (held.broker(peer).isPresent()) {
      long now = loop.nanoTime();
      Disagreement before = disagreements.get(peer);
      disagreements.put(peer, new Disagreement(before == null ? now : before.firstNanos(), now));
    }
  }

  void onNewMap() {
    disagreements.clear();
  }
}

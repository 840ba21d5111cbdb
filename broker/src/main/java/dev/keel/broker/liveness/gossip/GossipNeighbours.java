package dev.keel.broker.liveness.gossip;

import dev.keel.protocol.cluster.DiskId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The few brokers that this one gossips with, so that its connections and its traffic do not grow
 * with the cluster.
 *
 * <p>Every pair of disks has a distance, which is a hash of the two, and a broker's neighbours are
 * the nearest that are up. So they are a random sample, are mostly mutual, and change only one at a
 * time as brokers come and go. News crosses such a graph in a logarithmic number of hops.
 */
public final class GossipNeighbours {
  /** Up to thirteen brokers, it is everybody. */
  static final int COUNT = 12;

  private GossipNeighbours() {}

  static List<DiskId> among(Collection<DiskId> up, DiskId self) {
    return up.stream()
        .sorted(Comparator.comparingLong(other -> distance(self, other)))
        .limit(COUNT)
        .toList();
  }

  static boolean isAmong(DiskId disk, Collection<DiskId> up, DiskId self) {
    return up.stream()
            .filter(other -> distance(self, other) < distance(self, disk))
            .limit(COUNT)
            .count()
        < COUNT;
  }

  public static long distance(DiskId one, DiskId other) {
    // Disk ids are random, so their product is too, and it is the same from either end.
    return (one.value() | 1) * (other.value() | 1);
  }
}

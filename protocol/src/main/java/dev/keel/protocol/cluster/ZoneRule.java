package dev.keel.protocol.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How replicas are spread over zones: no zone holds more than its even share, rounded up. So with
 * three zones or more, a zone holds one replica of three, or at most two of five. A broker with no
 * zone counts as a zone of its own.
 */
public final class ZoneRule {
  /** How many replicas a segment or a vnode has. */
  public static final int REPLICAS = 3;

  private static final int LARGE_ROOT_REPLICAS = 5;

  private final Map<DiskId, Zone> zones;
  private final Map<Zone, Integer> zoneSizes;
  private final int zoneCount;

  public ZoneRule(List<Broker> brokers) {
    zones = new HashMap<>();
    zoneSizes = new HashMap<>();
    for (Broker broker : brokers) {
      if (broker.zone() != null) {
        zones.put(broker.disk(), broker.zone());
        zoneSizes.merge(broker.zone(), 1, Integer::sum);
      }
    }
    zoneCount = Math.max(1, zoneSizes.size() + brokers.size() - zones.size());
  }

  private ZoneRule(ZoneRule whole, int zoneCount) {
    this.zones = whole.zones;
    this.zoneSizes = whole.zoneSizes;
    this.zoneCount = zoneCount;
  }

  /**
   * The rule while these brokers depart. A zone that they leave empty has no share, unless three
   * zones are named: such a cluster outlives a zone's loss, and no drain may take that away.
   */
  ZoneRule whileDeparting(Collection<DiskId> departing) {
    if (departing.isEmpty() || zoneSizes.size() >= REPLICAS) {
      return this;
    }
    Map<Zone, Integer> left = new HashMap<>(zoneSizes);
    int emptied = 0;
    for (DiskId disk : departing) {
      Zone zone = zones.get(disk);
      emptied += zone == null || left.merge(zone, -1, Integer::sum) == 0 ? 1 : 0;
    }
    return new ZoneRule(this, Math.max(1, zoneCount - emptied));
  }

  public int zoneCount() {
    return zoneCount;
  }

  public Optional<Zone> zoneOf(DiskId disk) {
    return Optional.ofNullable(zones.get(disk));
  }

  /** Whether a disk may hold a replica of a segment or a vnode beside the {@code others}. */
  public boolean admits(List<DiskId> others, DiskId disk) {
    return admits(others, disk, REPLICAS);
  }

  /** The same, in a group that is to have so many {@code replicas}. */
  public boolean admits(List<DiskId> others, DiskId disk, int replicas) {
    return !others.contains(disk) && hasRoomInZoneOf(disk, others, replicas);
  }

  /** The part of {@link #admits} whose answer is the same for all the disks of a zone. */
  public boolean hasRoomInZoneOf(DiskId disk, List<DiskId> others, int replicas) {
    return inZoneOf(disk, others) < Math.ceilDiv(replicas, zoneCount);
  }

  /** How many of the {@code disks} are in the named zone of {@code disk}. */
  public int inZoneOf(DiskId disk, List<DiskId> disks) {
    Zone zone = zones.get(disk);
    int count = 0;
    for (int i = 0; zone != null && i < disks.size(); i++) {
      count += zone.equals(zones.get(disks.get(i))) ? 1 : 0;
    }
    return count;
  }

  /** The first of the candidates that the rule admits together, up to so many {@code replicas}. */
  public List<DiskId> select(Stream<DiskId> candidates, int replicas) {
    List<DiskId> chosen = new ArrayList<>();
    for (Iterator<DiskId> each = candidates.iterator();
        chosen.size() < replicas && each.hasNext(); ) {
      DiskId disk = each.next();
      if (admits(chosen, disk, replicas)) {
        chosen.add(disk);
      }
    }
    return List.copyOf(chosen);
  }

  /** How many of a segment's copies count: at most three, and none that is surplus in its zone. */
  public int countSpread(Stream<DiskId> copies) {
    return select(copies, REPLICAS).size();
  }

  /** The root's replicas from among the candidates: five if the rule admits as many, else three. */
  public List<DiskId> selectRoot(List<DiskId> candidates) {
    List<DiskId> large = select(candidates.stream(), LARGE_ROOT_REPLICAS);
    return large.size() == LARGE_ROOT_REPLICAS ? large : select(candidates.stream(), REPLICAS);
  }
}

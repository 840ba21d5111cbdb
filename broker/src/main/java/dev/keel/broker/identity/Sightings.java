package dev.keel.broker.identity;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Mark;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The highest marks seen of other disks. A new boot does not displace the one before it, whose mark
 * may be the very proof that the new one began from an old copy.
 */
final class Sightings {
  private static final int BOOTS_PER_DISK = 3;

  /** Disks that have left the roster are remembered too, since their copies may yet turn up. */
  private static final int MOST_DISKS = 2048;

  private final SequencedMap<DiskId, List<Mark>> byDisk = new LinkedHashMap<>();

  List<Mark> of(DiskId disk) {
    return List.copyOf(byDisk.getOrDefault(disk, List.of()));
  }

  /** Takes a mark, and says whether it was news. */
  boolean add(Mark mark) {
    List<Mark> boots = byDisk.getOrDefault(mark.disk(), new ArrayList<>());
    for (Mark known : boots) {
      if (known.boot().equals(mark.boot()) && known.units() >= mark.units()) {
        return false;
      }
    }
    boots.removeIf(known -> known.boot().equals(mark.boot()));
    boots.add(mark);
    if (boots.size() > BOOTS_PER_DISK) {
      boots.removeFirst();
    }
    byDisk.putLast(mark.disk(), boots);
    if (byDisk.size() > MOST_DISKS) {
      byDisk.pollFirstEntry();
    }
    return true;
  }

  List<Mark> all() {
    return byDisk.values().stream().flatMap(List::stream).toList();
  }

  void clear() {
    byDisk.clear();
  }
}

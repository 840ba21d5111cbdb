package dev.keel.broker.identity;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * The highest flush watermarks seen from other disks, for each of their last few boots. A new boot
 * does not displace the one before it, whose watermark may prove that the new one started from a
 * rolled-back disk.
 */
final class PeerWatermarks {
  /** A new boot comes with up to four earlier ones, which together must not displace the rest. */
  private static final int BOOTS_PER_DISK = 8;

  /** Disks that have left the roster are remembered too, since their backups may yet be started. */
  private static final int MAX_DISKS = 2048;

  private final SequencedMap<DiskId, List<FlushWatermark>> byDisk = new LinkedHashMap<>();

  /** In the order in which the boots were first heard. */
  List<FlushWatermark> of(DiskId disk) {
    return List.copyOf(byDisk.getOrDefault(disk, List.of()));
  }

  /** Adds a watermark, and says whether it was new or higher. */
  boolean add(FlushWatermark watermark) {
    List<FlushWatermark> boots = byDisk.getOrDefault(watermark.disk(), new ArrayList<>());
    int known = 0;
    while (known < boots.size() && !boots.get(known).boot().equals(watermark.boot())) {
      known++;
    }
    if (known == boots.size()) {
      boots.add(watermark);
    } else if (boots.get(known).units() < watermark.units()) {
      boots.set(known, watermark);
    } else {
      return false;
    }
    if (boots.size() > BOOTS_PER_DISK) {
      boots.removeFirst();
    }
    byDisk.putLast(watermark.disk(), boots);
    if (byDisk.size() > MAX_DISKS) {
      byDisk.pollFirstEntry();
    }
    return true;
  }

  void removeIf(DiskId disk, Predicate<FlushWatermark> test) {
    Optional.ofNullable(byDisk.get(disk)).ifPresent(boots -> boots.removeIf(test));
  }

  List<FlushWatermark> all() {
    return byDisk.values().stream().flatMap(List::stream).toList();
  }

  void clear() {
    byDisk.clear();
  }
}

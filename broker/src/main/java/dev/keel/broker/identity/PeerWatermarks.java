package dev.keel.broker.identity;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.FlushWatermark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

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

  /** A boot that was first heard later has a higher turn. */
  private record Heard(FlushWatermark watermark, long turn) {}

  private final SequencedMap<DiskId, List<Heard>> byDisk = new LinkedHashMap<>();
  private long turns;

  /** In the order in which the boots were first heard. */
  List<FlushWatermark> of(DiskId disk) {
    return heardFrom(disk).map(Heard::watermark).toList();
  }

  /** The same, with those that were moved to {@code aside} back in their places. */
  List<FlushWatermark> togetherWith(PeerWatermarks aside, DiskId disk) {
    return Stream.concat(aside.heardFrom(disk), heardFrom(disk))
        .sorted(Comparator.comparingLong(Heard::turn))
        .map(Heard::watermark)
        .toList();
  }

  private Stream<Heard> heardFrom(DiskId disk) {
    return byDisk.getOrDefault(disk, List.of()).stream();
  }

  /** Adds a watermark, and says whether it was new or higher. */
  boolean add(FlushWatermark watermark) {
    return add(watermark, turns++);
  }

  private boolean add(FlushWatermark watermark, long turn) {
    List<Heard> boots = byDisk.getOrDefault(watermark.disk(), new ArrayList<>());
    int known = 0;
    while (known < boots.size() && !boots.get(known).watermark().boot().equals(watermark.boot())) {
      known++;
    }
    if (known == boots.size()) {
      boots.add(new Heard(watermark, turn));
    } else if (boots.get(known).watermark().units() < watermark.units()) {
      boots.set(known, new Heard(watermark, boots.get(known).turn()));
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

  void moveTo(PeerWatermarks aside, DiskId disk, Predicate<FlushWatermark> test) {
    List<Heard> moved = heardFrom(disk).filter(heard -> test.test(heard.watermark())).toList();
    moved.forEach(heard -> aside.add(heard.watermark(), heard.turn()));
    Optional.ofNullable(byDisk.get(disk)).ifPresent(boots -> boots.removeAll(moved));
  }

  List<FlushWatermark> all() {
    return byDisk.values().stream().flatMap(List::stream).map(Heard::watermark).toList();
  }

  void clear() {
    byDisk.clear();
  }
}

package dev.keel.protocol.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The fixed sets of three brokers that hold segments together (Cidon et al., ATC 2013). Few
 * partners mean large replication messages, and two failures that rarely share a segment.
 *
 * <p>The brokers stand in a circle in which the zones alternate. Each heads one copyset: itself and
 * the next two that the {@link ZoneRule} admits. So where zones are equal, a broker is in three
 * copysets and has four partners. All this depends on the roster alone, and not on who is up.
 */
public final class Copysets {
  private static final int MIN_WATCHERS = 2;

  /** A broker of a small zone follows many writers. */
  private static final int MAX_WATCHERS = 4;

  private final List<DiskId> circle;
  private final Map<DiskId, Integer> places = new HashMap<>();
  private final Map<DiskId, List<List<DiskId>>> containing = new HashMap<>();
  private final Map<DiskId, List<DiskId>> watchedBy = new HashMap<>();

  public Copysets(List<Broker> roster) {
    ZoneRule rule = Roster.of(roster).zoneRule();
    circle = alternatingZones(roster);
    circle.forEach(disk -> places.put(disk, places.size()));
    List<List<DiskId>> copysets =
        circle.stream().map(head -> rule.select(circleFrom(head), ZoneRule.REPLICAS)).toList();
    for (int rank = 0; rank < ZoneRule.REPLICAS; rank++) {
      for (List<DiskId> copyset : copysets) {
        if (rank < copyset.size()) {
          containing.computeIfAbsent(copyset.get(rank), disk -> new ArrayList<>()).add(copyset);
        }
      }
    }
    for (DiskId disk : circle) {
      watchersOf(disk)
          .forEach(
              watcher -> watchedBy.computeIfAbsent(watcher, any -> new ArrayList<>()).add(disk));
    }
  }

  public List<DiskId> circle() {
    return circle;
  }

  /** Every broker of the roster, in the circle's order, beginning with this one. */
  public Stream<DiskId> circleFrom(DiskId first) {
    int start = places.getOrDefault(first, 0);
    return IntStream.range(0, circle.size()).mapToObj(i -> circle.get((start + i) % circle.size()));
  }

  /** The copysets that contain a disk, each with its head first. The first is the disk's own. */
  public List<List<DiskId>> containing(DiskId disk) {
    return Collections.unmodifiableList(containing.getOrDefault(disk, List.of()));
  }

  /**
   * The heads of the copysets in which a disk follows. A disk of a large zone may follow in fewer
   * than two, and is then watched by its own followers as well.
   */
  List<DiskId> watchersOf(DiskId disk) {
    List<List<DiskId>> copysets = containing(disk);
    List<DiskId> heads = copysets.stream().skip(1).map(List::getFirst).limit(MAX_WATCHERS).toList();
    return Stream.concat(
            heads.stream(), copysets.stream().limit(1).flatMap(own -> own.stream().skip(1)))
        .distinct()
        .limit(Math.max(MIN_WATCHERS, heads.size()))
        .toList();
  }

  List<DiskId> watchedBy(DiskId disk) {
    return List.copyOf(watchedBy.getOrDefault(disk, List.of()));
  }

  /** Spaces each zone's brokers evenly round the circle, in the roster's order. */
  private static List<DiskId> alternatingZones(List<Broker> roster) {
    record Seat(double angle, DiskId disk) {}
    Map<Optional<Zone>, List<DiskId>> byZone = new LinkedHashMap<>();
    for (Broker broker : roster) {
      byZone
          .computeIfAbsent(Optional.ofNullable(broker.zone()), zone -> new ArrayList<>())
          .add(broker.disk());
    }
    return byZone.values().stream()
        .flatMap(
            disks ->
                IntStream.range(0, disks.size())
                    .mapToObj(i -> new Seat((i + 0.5) / disks.size(), disks.get(i))))
        .sorted(Comparator.comparingDouble(Seat::angle))
        .map(Seat::disk)
        .toList();
  }
}

package dev.keel.broker.topic;

import dev.keel.broker.topic.state.Chores;
import dev.keel.broker.topic.state.Range;
import dev.keel.broker.topic.state.Replicated;
import dev.keel.broker.topic.state.SealedSegment;
import dev.keel.broker.topic.state.Topic;
import dev.keel.broker.topic.state.Topics;
import dev.keel.protocol.cluster.DiskId;
import java.util.ArrayList;
import java.util.List;

/**
 * How well a vnode's segments are replicated just now.
 *
 * @param underReplicated how many lack three copies on serving brokers that are up
 * @param missed the lost disks that those segments name
 */
public record Census(int underReplicated, List<DiskId> missed) {
  static Census take(Topics topics, Standings standings) {
    List<Replicated> wanting = new ArrayList<>();
    for (Topic topic : topics.all()) {
      topic.ranges().stream().filter(range -> !isSound(range, standings)).forEach(wanting::add);
      topic.history().all().stream()
          .filter(segment -> !isSound(segment, topics.chores(), standings))
          .forEach(wanting::add);
    }
    return new Census(
        wanting.size(),
        wanting.stream()
            .flatMap(segment -> segment.replicas().stream())
            .filter(disk -> standings.of(disk) == Standing.LOST)
            .distinct()
            .toList());
  }

  /** Only a live writer catches its followers up. */
  private static boolean isSound(Range range, Standings standings) {
    return standings.ofWriter(range.segment().placement()).answers()
        && range.placement().replicas().stream()
            .allMatch(disk -> standings.of(disk).takesRecords());
  }

  private static boolean isSound(SealedSegment segment, Chores chores, Standings standings) {
    return segment.replicas().stream()
            .filter(disk -> standings.of(disk).answers() && !chores.isUnsettled(disk, segment.id()))
            .count()
        >= Placer.COPIES;
  }
}

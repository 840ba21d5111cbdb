package dev.keel.broker.topic;

import dev.keel.broker.topic.state.Range;
import dev.keel.protocol.cluster.Boot;
import dev.keel.protocol.cluster.Broker;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Presence;
import dev.keel.protocol.segment.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Chooses where new segments go. Each is placed afresh, so a broker takes load with no data moved.
 * A writer's followers are the brokers after it on the roster: few partners mean large replication
 * messages, and two failures that rarely share a segment.
 */
final class Placer {
  private static final int FOLLOWERS = 2;

  private final TopicContext context;

  Placer(TopicContext context) {
    this.context = context;
  }

  /** Places {@code count} segments, with writers that have as few as possible of {@code beside}. */
  List<Placement> place(int count, Collection<Range> beside) {
    ClusterView view = context.view().get();
    List<DiskId> roster = view.map().roster().stream().map(Broker::disk).toList();
    List<DiskId> writers = new ArrayList<>(roster.stream().filter(context::isUsable).toList());
    if (writers.isEmpty()) {
      writers.addAll(roster); // A segment whose writer turns out to be away is simply replaced.
    }
    Collections.shuffle(writers, context.loop().random());
    Map<DiskId, Integer> writing = new HashMap<>();
    beside.forEach(range -> writing.merge(range.segment().placement().writer(), 1, Integer::sum));
    List<Placement> placements = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      DiskId writer =
          Collections.min(writers, Comparator.comparing(disk -> writing.getOrDefault(disk, 0)));
      writing.merge(writer, 1, Integer::sum);
      Presence seen = view.presence().get(writer);
      placements.add(
          new Placement(
              writer, seen == null ? new Boot(0) : seen.boot(), followersOf(writer, roster)));
    }
    return placements;
  }

  /**
   * Whether a segment's writer is gone, or it has a follower that is down and could have another.
   */
  boolean shouldMove(Placement placement) {
    ClusterView view = context.view().get();
    Presence writer = view.presence().get(placement.writer());
    if (writer != null && (!writer.up() || writer.boot().value() > placement.boot().value())) {
      return true;
    }
    return !placement.followers().stream().allMatch(view::isUp)
        && view.map().roster().stream().filter(broker -> context.isUsable(broker.disk())).count()
            > FOLLOWERS;
  }

  /** When too few are up, a down one is named, and its copy is filled in when it returns. */
  private List<DiskId> followersOf(DiskId writer, List<DiskId> roster) {
    List<DiskId> after = new ArrayList<>(roster);
    Collections.rotate(after, -roster.indexOf(writer));
    after.removeFirst();
    return Stream.concat(after.stream().filter(context::isUsable), after.stream())
        .distinct()
        .limit(FOLLOWERS)
        .toList();
  }
}

package dev.keel.broker.topic.state;

import static java.util.Objects.requireNonNullElse;

import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.StepFunction;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The groups that an operator has let pass a topic's gaps, each with the floor at that time. No
 * cursor moves: the members are only not stopped, so they still get every record that is there.
 */
final class GroupSkips {
  /** Beyond this the oldest skip is forgotten, which at worst stops its group again. */
  private static final int MAX_GROUPS = 1_000;

  /** The heap that a skip takes, without its name and the steps of its floor. */
  private static final int ENTRY_BYTES = 160;

  private final Map<GroupName, StepFunction> floors = new LinkedHashMap<>();

  /**
   * The topic's floor, had no gap become part of it since the first skip. A new gap ends all skips,
   * so each group has skipped all of those. Null while there is no skip.
   */
  private @Nullable Floor withoutGaps;

  private long bytes;

  static long bytesOf(GroupName group, StepFunction floor) {
    return ENTRY_BYTES + group.value().length() + 2L * Long.BYTES * floor.size();
  }

  void add(GroupName group, Floor floor) {
    put(group, floor.positions());
    withoutGaps = requireNonNullElse(withoutGaps, floor);
  }

  void put(GroupName group, StepFunction floor) {
    remove(group);
    floors.put(group, floor);
    bytes += bytesOf(group, floor);
    if (floors.size() > MAX_GROUPS) {
      remove(floors.keySet().iterator().next());
    }
  }

  /** Null unless the group passes the gaps. */
  @Nullable StepFunction floorOf(@Nullable GroupName group) {
    return floors.get(group);
  }

  @Nullable Floor withoutGaps() {
    return withoutGaps;
  }

  void restore(Floor saved) {
    withoutGaps = saved;
  }

  /** Retention has deleted the records below {@code raised}. */
  void expire(Floor raised) {
    if (withoutGaps != null) {
      withoutGaps = withoutGaps.max(raised);
    }
  }

  long bytes() {
    return bytes;
  }

  void clear() {
    floors.clear();
    withoutGaps = null;
    bytes = 0;
  }

  void save(Consumer<TopicSnapshotItem> out) {
    floors.forEach((group, at) -> out.accept(new TopicSnapshotItem.GroupSkip(group, at)));
    if (withoutGaps != null) {
      out.accept(new TopicSnapshotItem.FloorWithoutGaps(withoutGaps));
    }
  }

  private void remove(GroupName group) {
    StepFunction floor = floors.remove(group);
    bytes -= floor == null ? 0 : bytesOf(group, floor);
  }
}

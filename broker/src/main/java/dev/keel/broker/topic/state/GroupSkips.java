package dev.keel.broker.topic.state;

import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.StepFunction;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The groups that an operator has let pass a topic's gaps, each with the floor at that time. No
 * cursor moves: the members are only not stopped, so they still get every record that is there.
 */
final class GroupSkips {
  /** Beyond this the oldest skip is forgotten, which at worst stops its group again. */
  private static final int MAX_GROUPS = 1_000;

  private final Map<GroupName, StepFunction> floors = new LinkedHashMap<>();

  void put(GroupName group, StepFunction floor) {
    floors.remove(group);
    floors.put(group, floor);
    if (floors.size() > MAX_GROUPS) {
      floors.remove(floors.keySet().iterator().next());
    }
  }

  /** Null unless the group passes the gaps. */
  @Nullable StepFunction floorOf(@Nullable GroupName group) {
    return floors.get(group);
  }

  void clear() {
    floors.clear();
  }

  void forEach(BiConsumer<GroupName, StepFunction> action) {
    floors.forEach(action);
  }
}

package dev.keel.lab.cluster.traffic;

import dev.keel.lab.checker.AppRecord;
import dev.keel.lab.checker.recording.PollResult;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The state that the members of one group share. */
final class GroupContext {
  final String group;

  /** The records that ok commits have covered. */
  final Set<AppRecord> billed = new HashSet<>();

  /** The last thing that any member received. */
  @Nullable PollResult latest;

  GroupContext(String group) {
    this.group = group;
  }
}

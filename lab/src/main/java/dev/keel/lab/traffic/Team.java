package dev.keel.lab.traffic;

import dev.keel.lab.history.Event;
import dev.keel.lab.recording.Received;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the members of one group have in common. */
final class Team {
  final String group;

  /** The records that ok commits have covered. */
  final Set<Event> billed = new HashSet<>();

  /** The last thing that any member received. */
  @Nullable Received latest;

  Team(String group) {
    this.group = group;
  }
}

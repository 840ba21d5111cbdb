package dev.keel.broker.group.state;

import dev.keel.protocol.group.Generation;

/** One item in a snapshot of a vnode's groups. */
public sealed interface SavedGroups {
  record Count(Generation highestDissolved) implements SavedGroups {}

  record Whole(Group group) implements SavedGroups {}

  record Silence(SilenceNote note) implements SavedGroups {}
}

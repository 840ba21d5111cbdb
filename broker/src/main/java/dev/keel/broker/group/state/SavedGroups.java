package dev.keel.broker.group.state;

import dev.keel.protocol.codec.Tag;
import dev.keel.protocol.group.Generation;

/** One item in a snapshot of a vnode's groups. */
public sealed interface SavedGroups {
  @Tag(1)
  record Count(Generation highestDissolved) implements SavedGroups {}

  @Tag(2)
  record Whole(Group group) implements SavedGroups {}

  @Tag(3)
  record Silence(SilenceNote note) implements SavedGroups {}
}

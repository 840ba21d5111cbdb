package dev.keel.protocol.cluster;

import dev.keel.protocol.Tag;

/** Which seals a nearly full broker has space for. Those that may free space are always made. */
public enum SealSpace {
  @Tag(0)
  FOR_ALL,
  /** The last of it goes to readers, so that idle topics cannot keep them from their records. */
  @Tag(1)
  FOR_READERS,
  /** It has little more than it needs in order to be emptied. */
  @Tag(2)
  NONE
}

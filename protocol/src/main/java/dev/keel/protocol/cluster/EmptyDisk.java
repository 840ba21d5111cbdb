package dev.keel.protocol.cluster;

import dev.keel.protocol.Tag;

/** Why a disk {@linkplain ClusterView#countsAsEmpty counts as empty}. */
public enum EmptyDisk {
  /** Its broker runs on another disk, or has left the roster. */
  @Tag(0)
  REPLACED,
  /** An operator has given it up, for good. */
  @Tag(1)
  GIVEN_UP,
  /** It was given up and is running again, only so that its orphaned tails can be exported. */
  @Tag(2)
  BACK_FOR_EXPORT
}

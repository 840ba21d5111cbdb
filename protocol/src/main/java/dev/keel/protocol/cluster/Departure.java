package dev.keel.protocol.cluster;

import dev.keel.protocol.Tag;

/** What an operator has asked of a broker that is to give up its replicas. */
public enum Departure {
  /** It stays on the roster, empty. */
  @Tag(0)
  DRAIN,
  /** It leaves the roster once it is empty. */
  @Tag(1)
  REMOVE
}

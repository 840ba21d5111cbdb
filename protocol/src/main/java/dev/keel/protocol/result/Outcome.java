package dev.keel.protocol.result;

import dev.keel.protocol.codec.Tag;

/** What a failed operation did. */
public enum Outcome {
  /** It had no effect, for certain, and never will. */
  @Tag(0)
  REFUSED,
  /** It may have taken effect, or may still. */
  @Tag(1)
  UNKNOWN
}

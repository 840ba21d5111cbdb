package dev.keel.common;

import dev.keel.protocol.Tag;

/** Whether a failed operation may have taken effect. */
public enum Outcome {
  /** The operation had no effect, for certain, and never will. */
  @Tag(0)
  REFUSED,
  /** The operation may have taken effect, or may still. */
  @Tag(1)
  UNKNOWN
}

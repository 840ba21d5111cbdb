package dev.keel.protocol.result;

/** What a failed operation did. */
public enum Outcome {
  /** It had no effect, for certain, and never will. */
  REFUSED,
  /** It may have taken effect, or may still. */
  UNKNOWN
}

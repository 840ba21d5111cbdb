package dev.keel.lab.benchmark.system;

/** How a publish or a commit ended, in the client library's own judgment. */
public enum CallResult {
  OK,
  /** It had no effect, for certain. */
  REFUSED,
  UNKNOWN
}

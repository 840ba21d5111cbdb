package dev.keel.lab.bench.system;

/** How a publish or a commit ended, in the client library's own judgment. */
public enum Answer {
  OK,
  /** It had no effect, for certain. */
  REFUSED,
  UNKNOWN
}

package dev.keel.storage.journal;

import java.util.stream.Stream;

/** The lifecycle state of a segment copy. It only moves forward. */
public enum CopyState {
  OPEN(0),
  FENCED(1),
  COMPLETE(2),
  DELETED(3);

  private final int code;

  CopyState(int code) {
    this.code = code;
  }

  public static CopyState ofCode(int code) {
    return Stream.of(values())
        .filter(copyState -> copyState.code == code)
        .findFirst()
        .orElseThrow();
  }

  /** The number that stands for it on disk. */
  public int code() {
    return code;
  }

  public boolean hasReached(CopyState other) {
    return compareTo(other) >= 0;
  }
}

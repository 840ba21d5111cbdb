package dev.keel.runtime.liveness;

/** The rival ways for a waiting reader to learn that its broker is silent, to be compared. */
public enum ReaderLiveness {
  /** The client subscribes to one of the broker's watchers. */
  WATCHERS,
  /** The client pings each broker that it waits on, after 0.4 s of silence. */
  PINGS,
  /** A broker sends a frame every 0.4 s on each quiet connection that has streams. */
  KEEP_ALIVES;

  public static final ReaderLiveness CHOSEN =
      valueOf(System.getProperty("keel.readerLiveness", "WATCHERS"));
}

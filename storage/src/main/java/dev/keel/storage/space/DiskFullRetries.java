package dev.keel.storage.space;

import static dev.keel.protocol.Invariant.check;

import java.time.Duration;

/** How long each kind of work waits before it tries a full disk again. */
public final class DiskFullRetries {
  /** A write of the journal or of the cluster map. Requests are waiting for these. */
  public static final Duration WRITE = Duration.ofMillis(250);

  /** A writer's probe of a follower whose disk was full. */
  public static final Duration FOLLOWER_PROBE = Duration.ofMillis(500);

  /** The preallocation of the next journal file. */
  public static final Duration PREALLOCATION = Duration.ofSeconds(1);

  /** The start of a broker. */
  public static final Duration STARTUP = Duration.ofSeconds(1);

  static {
    check(
        WRITE.compareTo(FOLLOWER_PROBE) <= 0,
        "a follower retries its own write between two probes");
    check(
        WRITE.compareTo(PREALLOCATION) <= 0,
        "waiting writes try for freed space at least as often as preallocation does");
  }

  private DiskFullRetries() {}
}

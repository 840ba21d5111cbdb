package dev.keel.gateway.http;

import dev.keel.common.ErrorCode;
import dev.keel.protocol.result.Failure;

/**
 * A limit on the memory of all requests together. Bytes are charged as they arrive, so a
 * Content-Length alone costs nothing.
 */
public final class MemoryBudget {
  public static final Failure EXHAUSTED =
      Failure.refused(
          ErrorCode.OVERLOADED, "This broker has too much data in flight: try again soon.");

  /** Each share has this much of its own, so that large requests cannot starve heartbeats. */
  public static final int FREE_BYTES = 16 << 10;

  private long leftBytes;

  public MemoryBudget(long bytes) {
    this.leftBytes = bytes;
  }

  public Share share() {
    return share(FREE_BYTES);
  }

  /** For one of several that divide one allowance. */
  public Share share(long freeBytes) {
    return new Share(freeBytes);
  }

  /** What one request or answer holds. */
  public final class Share {
    private final long freeBytes;
    private long takenBytes;

    private Share(long freeBytes) {
      this.freeBytes = freeBytes;
    }

    /** Holds {@code bytes} in all from now on, unless too little is left. */
    public boolean resize(long bytes) {
      long more = Math.max(0, bytes - freeBytes) - takenBytes;
      if (more > leftBytes) {
        return false;
      }
      leftBytes -= more;
      takenBytes += more;
      return true;
    }

    public void release() {
      resize(0);
    }
  }
}

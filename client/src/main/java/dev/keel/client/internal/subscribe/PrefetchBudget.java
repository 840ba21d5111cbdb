package dev.keel.client.internal.subscribe;

/** The memory that all of a client's subscriptions may fill in search of keys for idle handlers. */
public final class PrefetchBudget {
  private final long limitBytes = Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 4);
  private long heldBytes;

  /** None may hold more than it leaves free: one alone gets half, and a later one finds room. */
  boolean allowsMoreThan(long ownBytes) {
    return ownBytes < limitBytes - heldBytes;
  }

  void add(long bytes) {
    heldBytes += bytes;
  }
}

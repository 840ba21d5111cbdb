package dev.keel.protocol.cluster;

import org.jspecify.annotations.Nullable;

/**
 * What gossip last said of a broker: which run of it is at which address, and whether it is up.
 *
 * @param http where it serves HTTP, if it does
 */
public record Presence(
    DiskId disk,
    Boot boot,
    Address address,
    boolean up,
    @Nullable Address http,
    Condition condition) {
  /** The same, but not taken to be limping. */
  public Presence excused() {
    return new Presence(disk, boot, address, up, http, condition.withLimping(false));
  }
}

package dev.keel.protocol.cluster;

import org.jspecify.annotations.Nullable;

/**
 * What gossip last said of a broker: which run of it is at which address, and whether it is up.
 *
 * @param http where it serves HTTP, if it does
 */
public record BrokerLiveness(
    DiskId disk,
    Boot boot,
    Address address,
    boolean up,
    @Nullable Address http,
    BrokerCondition condition) {
  /** The same, but not taken to be limping. */
  public BrokerLiveness withoutDegraded() {
    return new BrokerLiveness(disk, boot, address, up, http, condition.withDegraded(false));
  }
}

package dev.keel.protocol.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A broker's last gossiped state: its boot, its address, and whether it is up.
 *
 * @param suspected gossip suspects it, though it still counts as up
 * @param http where it serves HTTP, if it does
 * @param tenure null until this boot has settled it
 */
public record BrokerLiveness(
    DiskId disk,
    Boot boot,
    Address address,
    boolean up,
    @Nullable Address http,
    BrokerCondition condition,
    boolean suspected,
    @Nullable Tenure tenure) {
  /** The same, but not marked as degraded. */
  public BrokerLiveness withoutDegraded() {
    return new BrokerLiveness(
        disk, boot, address, up, http, condition.withDegraded(false), suspected, tenure);
  }
}

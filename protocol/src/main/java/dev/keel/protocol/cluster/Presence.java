package dev.keel.protocol.cluster;

/** What gossip last said of a broker: which run of it is at which address, and whether it is up. */
public record Presence(DiskId disk, Boot boot, Address address, boolean up) {}

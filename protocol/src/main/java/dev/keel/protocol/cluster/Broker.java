package dev.keel.protocol.cluster;

/** A broker as the roster knows it. {@code address} is where it was when it last registered. */
public record Broker(BrokerId id, DiskId disk, Address address) {}

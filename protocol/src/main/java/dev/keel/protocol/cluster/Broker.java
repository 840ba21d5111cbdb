package dev.keel.protocol.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A broker as the roster knows it.
 *
 * @param address where it was when it last registered
 * @param zone null if it was given none. It then counts as a zone of its own
 * @param featureLevels those that its build can speak
 * @param kafka null if it has no listener for Kafka's producers
 */
public record Broker(
    BrokerId id,
    DiskId disk,
    Address address,
    @Nullable Zone zone,
    VersionRange featureLevels,
    @Nullable KafkaEndpoint kafka) {
  public Broker(BrokerId id, DiskId disk, Address address, @Nullable Zone zone) {
    this(id, disk, address, zone, VersionRange.FEATURE_LEVELS, null);
  }

  public Broker(BrokerId id, DiskId disk, Address address) {
    this(id, disk, address, null);
  }

  Broker withoutKafka() {
    return new Broker(id, disk, address, zone, featureLevels, null);
  }
}

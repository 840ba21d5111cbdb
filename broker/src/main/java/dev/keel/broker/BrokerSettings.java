package dev.keel.broker;

import dev.keel.broker.limits.MetadataSettings;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.KafkaEndpoint;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.cluster.Zone;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A broker's startup configuration. It learns everything else from its disk and its peers.
 *
 * @param advertised the address at which clients and peers reach the broker
 * @param http the address at which clients reach its HTTP API
 * @param seeds any brokers of its cluster, perhaps itself among them
 * @param lostAfter how long a peer may be down before its data is re-replicated
 * @param featureLevels those of its build
 */
public record BrokerSettings(
    BrokerId id,
    @Nullable Zone zone,
    Address listen,
    Address advertised,
    Address http,
    List<Address> seeds,
    Duration lostAfter,
    StorageSettings storage,
    MetadataSettings metadata,
    VersionRange featureLevels,
    @Nullable KafkaEndpoint kafka) {
  /** For a broker with no Kafka listener. */
  public BrokerSettings(
      BrokerId id,
      @Nullable Zone zone,
      Address listen,
      Address advertised,
      Address http,
      List<Address> seeds,
      Duration lostAfter,
      StorageSettings storage,
      MetadataSettings metadata,
      VersionRange featureLevels) {
    this(
        id,
        zone,
        listen,
        advertised,
        http,
        seeds,
        lostAfter,
        storage,
        metadata,
        featureLevels,
        null);
  }
}

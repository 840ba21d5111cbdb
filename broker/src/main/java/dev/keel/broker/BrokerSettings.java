package dev.keel.broker;

import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;

/**
 * What a broker is told when it starts. All else it learns from its disk and its peers.
 *
 * @param advertised where others reach it
 * @param http where others reach its HTTP API
 * @param seeds any brokers of its cluster, perhaps itself among them
 * @param lostAfter how long another may be down before what it holds is rebuilt elsewhere
 */
public record BrokerSettings(
    BrokerId id,
    Address listen,
    Address advertised,
    Address http,
    List<Address> seeds,
    Duration lostAfter,
    StorageSettings storage) {}

package dev.keel.lab.sim;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.BrokerNode;
import dev.keel.broker.BrokerSettings;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.simulator.Machine;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One broker of a {@link SimCluster}, and the machine that it runs on. */
public final class SimBroker {
  public static final Duration LOST_AFTER = Duration.ofSeconds(10);

  private final Machine machine;
  private final BrokerSettings settings;
  private @Nullable BrokerNode node;

  SimBroker(Machine machine, List<Address> seeds, StorageSettings storage) {
    Address address = addressOf(machine.name());
    this.machine = machine;
    this.settings =
        new BrokerSettings(
            new BrokerId(machine.name()),
            address,
            address,
            new Address(address.host(), address.port() + 1),
            seeds,
            LOST_AFTER,
            storage);
  }

  static Address addressOf(String name) {
    return new Address(name, 7400);
  }

  public BrokerId id() {
    return settings.id();
  }

  public Address address() {
    return settings.advertised();
  }

  /** For killing, pausing and the like. */
  public Machine machine() {
    return machine;
  }

  /** Starts a process on whatever the disk holds. */
  public void start() {
    node =
        BrokerNode.start(
            machine.start(),
            machine.disk(),
            settings,
            reason -> {
              throw new AssertionError(id() + " had to stop: " + reason);
            });
  }

  /** Does as SIGTERM does: the process ends by itself, once it has handed its work over. */
  public void stop() {
    requireNonNull(node).handOver(machine::kill);
  }

  public void restart() {
    machine.kill();
    start();
  }

  @Override
  public String toString() {
    return id().toString();
  }
}

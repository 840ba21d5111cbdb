package dev.keel.lab.cluster.scale;

import dev.keel.client.KeelClient;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.simulator.Machine;
import dev.keel.simulator.NetworkCost;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * A simulated cluster in three zones, with one vnode and one core for each broker, and what its
 * network carries.
 */
public final class ScaleCluster {
  /** As measured on small virtual machines. See journal/failure-detector.md. */
  public static final NetworkCost VIRTUAL_MACHINE =
      new NetworkCost(Duration.ofNanos(100_000), Duration.ofNanos(500_000));

  private static final int SEEDS = 3;
  private static final int ZONES = 3;

  /** Totals since the world began, or between two moments. */
  public record Totals(long brokerFrames, long clientFrames, long dials, Duration brokerCpu) {
    public Totals minus(Totals earlier) {
      return new Totals(
          brokerFrames - earlier.brokerFrames,
          clientFrames - earlier.clientFrames,
          dials - earlier.dials,
          brokerCpu.minus(earlier.brokerCpu));
    }

    public long frames() {
      return brokerFrames + clientFrames;
    }
  }

  private final SimCluster cluster;
  private final List<Machine> brokers;
  private final List<Machine> clients = new ArrayList<>();

  public ScaleCluster(long seed, int brokerCount) {
    this(seed, brokerCount, StorageSettings.SMALL);
  }

  ScaleCluster(long seed, int brokerCount, StorageSettings storage) {
    World world = new World(seed);
    world.setUsualLatency(Duration.ofMillis(1), Duration.ofNanos(1_500_000));
    cluster = new SimCluster(world, brokerCount, SEEDS, ZONES, brokerCount, storage);
    brokers = cluster.brokers().stream().map(SimBroker::machine).toList();
    brokers.forEach(machine -> machine.setNetworkCost(VIRTUAL_MACHINE));
  }

  public SimCluster cluster() {
    return cluster;
  }

  public World world() {
    return cluster.world();
  }

  public List<Machine> brokers() {
    return brokers;
  }

  /** A client on a machine of its own, which knows three brokers chosen at random. */
  public KeelClient newClient() {
    List<SimBroker> all = cluster.brokers();
    SimClient client =
        cluster.newClient(
            world()
                .random()
                .ints(0, all.size())
                .distinct()
                .limit(SEEDS)
                .mapToObj(i -> all.get(i).address())
                .toList());
    clients.add(client.machine());
    return client.keel();
  }

  public Totals totals() {
    return new Totals(
        sum(brokers, Machine::framesSent),
        sum(clients, Machine::framesSent),
        sum(brokers, Machine::dials) + sum(clients, Machine::dials),
        Duration.ofNanos(sum(brokers, machine -> machine.networkTime().toNanos())));
  }

  /** Runs for a while, and says what was sent meanwhile. */
  public Totals measure(Duration length) {
    Totals before = totals();
    cluster.runFor(length);
    return totals().minus(before);
  }

  public long connectionsPerBroker() {
    return sum(brokers, Machine::openConnections) / brokers.size();
  }

  private static long sum(List<Machine> machines, ToLongFunction<Machine> figure) {
    return machines.stream().mapToLong(figure).sum();
  }
}

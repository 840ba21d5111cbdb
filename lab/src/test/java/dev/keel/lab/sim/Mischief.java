package dev.keel.lab.sim;

import dev.keel.protocol.Bytes;
import dev.keel.simulator.Machine;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Faults aimed at one client while a topic changes shape under it: its connections break, and
 * either direction is held up for long enough that calls time out.
 */
final class Mischief {
  private final SimCluster cluster;
  private final String topic;
  private final RandomGenerator random;

  Mischief(SimCluster cluster, String topic) {
    this.cluster = cluster;
    this.topic = topic;
    this.random = cluster.world().random();
  }

  /** Does a few things, lets up to {@code longest} pass, and heals the network. */
  void befall(SimClient client, Duration longest) {
    for (int i = 0; i < 3; i++) {
      strike(client.machine(), cluster.brokers().get(random.nextInt(cluster.brokers().size())));
      cluster.runFor(Duration.ofMillis(random.nextLong(longest.toMillis() / 3)));
    }
    cluster.world().heal();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A reshaping that is refused does no harm.
  private void strike(Machine client, SimBroker broker) {
    Bytes key = Bytes.utf8("key-" + random.nextInt(8));
    switch (random.nextInt(7)) {
      case 0 -> cluster.world().cut(client, broker.machine());
      case 1 -> cluster.world().cut(broker.machine(), client);
      case 2 -> cluster.world().breakConnections(client, broker.machine());
      case 3 -> broker.restart();
      case 4 -> cluster.admin().merge(topic, key);
      default -> cluster.admin().split(topic, key);
    }
  }
}

package dev.keel.lab.cluster.scenario.disks;

import dev.keel.broker.BrokerNode;
import dev.keel.broker.BrokerSettings;
import dev.keel.broker.ProcessSupervisor;
import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.monitoring.BrokerMetrics;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.runtime.access.Authenticator;
import dev.keel.simulator.Machine;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A broker on a machine that the harness does not know, with an id that the test chooses. */
final class OtherHost implements ProcessSupervisor {
  final Machine machine;
  final List<String> whyStopped = new ArrayList<>();
  private final SimCluster cluster;
  private final BrokerSettings settings;

  OtherHost(SimCluster cluster, String host, BrokerId id, List<Address> seeds) {
    this.cluster = cluster;
    Address address = new Address(host, 7400);
    machine = cluster.world().addMachine(host);
    settings =
        new BrokerSettings(
            id,
            null,
            address,
            address,
            new Address(host, 7401),
            seeds,
            SimBroker.LOST_AFTER,
            cluster.storage(),
            MetadataSettings.DEFAULT,
            VersionRange.FEATURE_LEVELS);
  }

  void start() {
    machine.kill();
    var unused =
        BrokerNode.start(
            machine.start(),
            machine.disk(),
            machine.runDirectory(),
            settings,
            new Authenticator(Stream.ofNullable(cluster.bootstrapToken()).toList()),
            BrokerMetrics.in(new PrometheusRegistry()),
            this);
  }

  @Override
  public void stop(String reason) {
    whyStopped.add(reason);
    machine.kill();
  }

  @Override
  public void restart() {
    machine.pause();
    cluster.world().after(Duration.ZERO, this::start);
  }
}

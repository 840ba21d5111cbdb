package dev.keel.lab.benchmark.age;

import dev.keel.broker.BrokerNode;
import dev.keel.broker.BrokerSettings;
import dev.keel.broker.ProcessSupervisor;
import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.monitoring.BrokerMetrics;
import dev.keel.lab.benchmark.system.RunDirectories;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.real.HostObserver;
import dev.keel.runtime.real.RealDisk;
import dev.keel.runtime.real.RealHost;
import dev.keel.runtime.real.RealRunDirectory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** One of the three real brokers of an aged cluster, inside this process. */
record EmbeddedBroker(RealHost host, RealDisk disk) implements AutoCloseable {
  private static final Duration LOST_AFTER = Duration.ofHours(1);

  private static final ProcessSupervisor HALTING =
      new ProcessSupervisor() {
        @Override
        public void stop(String reason) {
          AgeProbe.halt(new IllegalStateException(reason));
        }

        @Override
        public void restart() {
          stop("The disk was quarantined.");
        }
      };

  static BrokerId idOf(int index) {
    return new BrokerId("broker-" + index);
  }

  static EmbeddedBroker start(int index, List<Address> all, Path directory, HostObserver observer) {
    var broker =
        new EmbeddedBroker(
            new RealHost("keel", AgeProbe::halt, observer), RealDisk.open(directory));
    Address address = all.get(index);
    var settings =
        new BrokerSettings(
            idOf(index),
            null,
            address,
            address,
            address,
            all,
            LOST_AFTER,
            AgePlan.whileMeasuring(),
            MetadataSettings.DEFAULT,
            VersionRange.FEATURE_LEVELS);
    var unused =
        BrokerNode.start(
            broker.host,
            broker.disk,
            new RealRunDirectory(
                RunDirectories.of(directory.resolve("..").normalize()), idOf(index), directory),
            settings,
            Authenticator.disabled(),
            BrokerMetrics.in(new PrometheusRegistry()),
            HALTING);
    return broker;
  }

  @Override
  public void close() {
    host.close();
    disk.close();
  }
}

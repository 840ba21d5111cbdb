package dev.keel.lab.cluster.scenario.monitoring;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.broker.BrokerNode;
import dev.keel.broker.BrokerSettings;
import dev.keel.broker.ProcessSupervisor;
import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.monitoring.BrokerMetrics;
import dev.keel.cli.terminal.Deadline;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.Host;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.runtime.RunDirectory;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.real.RealDisk;
import dev.keel.runtime.real.RealHost;
import dev.keel.storage.StorageSettings;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A simulated loop cannot be stuck, so this runs a broker on real threads. */
@Timeout(120)
class StuckLoopTest {
  private final Map<String, Loop> loops = new ConcurrentHashMap<>();

  @ParameterizedTest
  @ValueSource(strings = {"control", "data"})
  void aBrokerSaysThatItIsStuckForAsLongAsOneOfItsLoopsIs(String name, @TempDir Path directory) {
    var unstuck = new CompletableFuture<Boolean>();
    try (RealDisk disk = RealDisk.open(directory);
        RealHost host = new RealHost("stuck", unstuck::completeExceptionally)) {
      BrokerNode broker = start(host, disk);
      BooleanSupplier stuck = () -> broker.whyNotReady().equals(Optional.of(Failure.STUCK));

      requireNonNull(loops.get(name)).execute(unstuck::join);
      boolean noticed = Deadline.after(Duration.ofSeconds(30)).await(stuck);
      unstuck.complete(true);

      assertThat(noticed).isTrue();
      assertThat(Deadline.after(Duration.ofSeconds(30)).await(() -> !stuck.getAsBoolean()))
          .isTrue();
    }
  }

  private BrokerNode start(RealHost real, RealDisk disk) {
    Host host =
        new Host() {
          @Override
          public Loop newLoop(String name) {
            Loop loop = real.newLoop(name);
            loops.put(name, loop);
            return loop;
          }

          @Override
          public Network network() {
            return real.network();
          }
        };
    Address address = freeAddress();
    var settings =
        new BrokerSettings(
            new BrokerId("alone"),
            null,
            address,
            address,
            address,
            List.of(address),
            Duration.ofMinutes(1),
            StorageSettings.TINY,
            MetadataSettings.TINY,
            VersionRange.FEATURE_LEVELS);
    var supervisor =
        new ProcessSupervisor() {
          @Override
          public void stop(String reason) {}

          @Override
          public void restart() {}
        };
    return BrokerNode.start(
        host,
        disk,
        RunDirectory.NONE,
        settings,
        Authenticator.disabled(),
        BrokerMetrics.in(new PrometheusRegistry()),
        supervisor);
  }

  private static Address freeAddress() {
    try (ServerSocket probe = new ServerSocket(0)) {
      return new Address("127.0.0.1", probe.getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

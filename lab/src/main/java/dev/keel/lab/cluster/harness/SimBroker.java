package dev.keel.lab.cluster.harness;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.BrokerNode;
import dev.keel.broker.BrokerSettings;
import dev.keel.broker.ProcessSupervisor;
import dev.keel.broker.identity.DiskQuarantinedException;
import dev.keel.broker.limits.MetadataSettings;
import dev.keel.broker.monitoring.BrokerMetrics;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.BrokerId;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.KafkaEndpoint;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.cluster.Zone;
import dev.keel.protocol.result.Failure;
import dev.keel.runtime.DiskFullException;
import dev.keel.runtime.access.Authenticator;
import dev.keel.simulator.Machine;
import dev.keel.simulator.World;
import dev.keel.storage.StorageSettings;
import dev.keel.storage.space.DiskFullRetries;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One broker of a {@link SimCluster}, and the machine that it runs on. */
public final class SimBroker {
  public static final Duration LOST_AFTER = Duration.ofSeconds(10);

  /** Stands by one process, and does nothing once another has taken its place. */
  private final class Supervisor implements ProcessSupervisor {
    @Override
    public void stop(String reason) {
      if (!mayStop) {
        throw new AssertionError(id() + " had to stop: " + reason);
      }
      whyStopped = reason;
      machine.kill();
    }

    @Override
    public void restart() {
      machine.pause();
      world.after(
          Duration.ZERO,
          () -> {
            if (equals(supervisor) && machine.isRunning()) {
              restartUnattended();
            }
          });
    }

    /** No caller is there to hear that this start has failed, so it counts as a crash. */
    private void restartUnattended() {
      try {
        SimBroker.this.restart();
      } catch (UncheckedIOException e) {
        machine.kill();
        crashListener.accept(e);
      }
    }
  }

  private final World world;
  private final Machine machine;
  private List<AccessSecret> bootstrapTokens;
  private BrokerSettings settings;
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final BrokerMetrics metrics = BrokerMetrics.in(registry);
  private @Nullable BrokerNode node;
  private @Nullable Supervisor supervisor;
  private Consumer<RuntimeException> crashListener =
      cause -> {
        throw cause;
      };
  private boolean mayStop;
  private @Nullable String whyStopped;

  SimBroker(
      World world,
      String name,
      @Nullable Zone zone,
      List<Address> seeds,
      StorageSettings storage,
      List<AccessSecret> bootstrapTokens) {
    this.bootstrapTokens = bootstrapTokens;
    Address address = addressOf(name);
    this.world = world;
    this.machine = world.addMachine(name);
    this.settings =
        new BrokerSettings(
            new BrokerId(name),
            zone,
            address,
            address,
            new Address(address.host(), address.port() + 1),
            seeds,
            LOST_AFTER,
            storage,
            storage.journal().equals(StorageSettings.TINY.journal())
                ? MetadataSettings.TINY
                : MetadataSettings.DEFAULT,
            VersionRange.FEATURE_LEVELS);
  }

  static Address addressOf(String name) {
    return new Address(name, 7400);
  }

  public BrokerId id() {
    return settings.id();
  }

  public @Nullable Zone zone() {
    return settings.zone();
  }

  public Address address() {
    return settings.advertised();
  }

  /** It must be running. */
  public BrokerNode node() {
    return Objects.requireNonNull(node);
  }

  /** What it knows of its cluster, if it is running and has found it. */
  public Optional<ClusterView> view() {
    return machine.isRunning() && node != null ? node.view() : Optional.empty();
  }

  /** For killing, pausing and the like. */
  public Machine machine() {
    return machine;
  }

  /** From its next start, these are the lines of its file of bootstrap tokens. */
  public void useBootstrapTokens(List<AccessSecret> tokens) {
    bootstrapTokens = tokens;
  }

  /** From its next start, it is a build that speaks these feature levels. */
  public void install(VersionRange featureLevels) {
    reconfigure(zone(), settings.metadata(), featureLevels, settings.kafka());
  }

  /** From its next start, it sizes its limits for this heap. */
  public void setHeapBytes(long bytes) {
    reconfigure(
        zone(),
        settings.metadata().withHeapBytes(bytes),
        settings.featureLevels(),
        settings.kafka());
  }

  /** From its next start, it writes no more than so many records to a segment. */
  public void setMaxSegmentRecords(long records) {
    reconfigure(
        zone(),
        settings.metadata().withMaxSegmentRecords(records),
        settings.featureLevels(),
        settings.kafka());
  }

  /** From its next start, it tells the roster of a Kafka listener. */
  public void announceKafka(@Nullable KafkaEndpoint listener) {
    reconfigure(zone(), settings.metadata(), settings.featureLevels(), listener);
  }

  /** From its next start, it is in this zone. */
  public void moveTo(@Nullable Zone zone) {
    reconfigure(zone, settings.metadata(), settings.featureLevels(), settings.kafka());
  }

  private void reconfigure(
      @Nullable Zone zone,
      MetadataSettings metadata,
      VersionRange featureLevels,
      @Nullable KafkaEndpoint kafka) {
    settings =
        new BrokerSettings(
            settings.id(),
            zone,
            settings.listen(),
            settings.advertised(),
            settings.http(),
            settings.seeds(),
            settings.lostAfter(),
            settings.storage(),
            metadata,
            featureLevels,
            kafka);
  }

  /** From now on it may stop by itself, which otherwise fails the test. */
  public void allowToStop() {
    mayStop = true;
  }

  /** As {@link Machine#onCrash}, and also if a restart that the broker asked for itself fails. */
  public void onCrash(Consumer<RuntimeException> listener) {
    crashListener = listener;
    machine.onCrash(listener);
  }

  /** What it said when it last stopped by itself. */
  public Optional<String> whyStopped() {
    return Optional.ofNullable(whyStopped);
  }

  /** Starts a process on whatever the disk holds. */
  public void start() {
    supervisor = new Supervisor();
    try {
      node =
          BrokerNode.start(
              machine.start(),
              machine.disk(),
              machine.runDirectory(),
              settings,
              new Authenticator(bootstrapTokens),
              metrics,
              supervisor);
    } catch (DiskQuarantinedException damaged) {
      restart();
    } catch (DiskFullException full) {
      node = null;
      machine.kill();
      machine.start().newLoop("waiting").schedule(DiskFullRetries.STARTUP, supervisor::restart);
    }
  }

  /** Does as a scrape does. The broker must be running. */
  public MetricSnapshots scrape() {
    requireNonNull(node).sampleMetrics(() -> {});
    world.runFor(Duration.ofMillis(200));
    return registry.scrape();
  }

  /** Does as a readiness probe does. The broker must be running. */
  public Optional<ErrorCode> whyNotReady() {
    return requireNonNull(node).whyNotReady().map(Failure::code);
  }

  /** What its gateways go by. The broker must be running. */
  public boolean seemsCutOff() {
    return requireNonNull(node).seemsCutOff();
  }

  /** Does as SIGTERM does: the process ends by itself, once it has handed its work over. */
  public void stop() {
    if (node == null) {
      machine.kill();
    } else {
      node.handOver(machine::kill);
    }
  }

  /**
   * Whether this broker, which is stopped, will not go on under its identity if its next start
   * reaches {@code peer}.
   */
  public boolean wouldBeQuarantinedBy(SimBroker peer) {
    return DiskInspector.wouldBeQuarantined(this, peer, settings.storage());
  }

  /** For each of its Raft groups, the numbers of the snapshot chunks on its disk. */
  public List<Set<Long>> snapshotChunks() {
    return DiskInspector.snapshotChunksOf(this, settings.storage());
  }

  /** Whether the map on another broker's disk names this one. */
  public boolean isOnTheRosterOf(SimBroker other) {
    return DiskInspector.rosterOf(other).contains(id());
  }

  /** The map on its disk, which must have one. */
  public ClusterMap savedMap() {
    return requireNonNull(DiskInspector.mapOf(this));
  }

  /** Whether this broker is running, with a roster that names the other. */
  public boolean countsOn(SimBroker other) {
    return machine.isRunning()
        && node != null
        && node.map().flatMap(map -> map.brokerNamed(other.id())).isPresent();
  }

  /** How often it has quarantined its files, on the disk that it has now. */
  public long timesQuarantined() {
    return machine.disk().list().stream().filter(file -> file.endsWith(".disowned")).count();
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

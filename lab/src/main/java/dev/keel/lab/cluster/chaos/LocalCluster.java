package dev.keel.lab.cluster.chaos;

import dev.keel.lab.benchmark.fleet.FleetServer;
import dev.keel.lab.benchmark.fleet.Namespaces;
import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.keel.KeelSystem;
import dev.keel.lab.benchmark.keel.LabTls;
import dev.keel.lab.benchmark.system.RunDirectories;
import dev.keel.lab.benchmark.system.SystemOperator;
import dev.keel.lab.cluster.traffic.RandomChoices;
import dev.keel.lab.fault.FaultKind;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Brokers that are started on this machine, and harmed by a {@link ChaosNemesis}. */
final class LocalCluster implements ChaosCluster {
  /**
   * So that damage that nobody reads, and a broker that stays away, are dealt with within a round.
   */
  private static final String[] QUICK_REPAIR_FLAGS = {
    "--scrub-rate", String.valueOf(ChaosDiskFaults.SCRUB_MIB_PER_SECOND), "--lost-after", "10s"
  };

  private static final long LONGEST_LOG_BYTES = 64 << 20;

  private final ServerFleet fleet;
  private final @Nullable LabTls tls;
  private final boolean cuttable;
  private final boolean eachOnce;
  private final ChaosNemesis nemesis;
  private long startsInEmptiedLogs;

  private LocalCluster(
      ServerFleet fleet,
      @Nullable LabTls tls,
      ChaosPlan plan,
      List<FaultKind> faultKinds,
      Consumer<String> progress) {
    this.fleet = fleet;
    this.tls = tls;
    this.cuttable = ChaosFaults.needCuts(faultKinds);
    this.eachOnce = plan.eachOnce();
    this.nemesis =
        new ChaosNemesis(
            fleet, faultKinds, new RandomChoices(new SplittableRandom(plan.seed())), progress);
  }

  static LocalCluster start(ChaosPlan plan, Path directory, Consumer<String> progress) {
    List<FaultKind> faultKinds = possible(plan.faultKinds(), progress);
    if (faultKinds.isEmpty()) {
      throw new IllegalStateException("None of those faults can be done on this machine.");
    }
    LabTls tls = plan.tls() ? new LabTls(directory.resolve("certs")) : null;
    KeelSystem keel = new KeelSystem(plan.home(), tls, QUICK_REPAIR_FLAGS);
    ServerFleet fleet =
        ServerFleet.start(keel, plan.brokers(), ChaosFaults.needCuts(faultKinds), directory);
    try (SystemOperator operator = keel.operate(fleet.addresses())) {
      operator.awaitCluster();
    } catch (RuntimeException e) {
      fleet.close();
      throw e;
    }
    return new LocalCluster(fleet, tls, plan, faultKinds, progress);
  }

  @Override
  public @Nullable LabTls tls() {
    return tls;
  }

  @Override
  public List<Address> brokers() {
    return fleet.addresses().stream().map(Address::parse).toList();
  }

  @Override
  public Address addressFor(ClientZone clientZone, Address broker) {
    return cuttable
        ? new Address(
            fleet.namespaces().zoneAddress(broker.host(), clientZone.index()), broker.port())
        : broker;
  }

  @Override
  public List<String> exits() {
    return fleet.unexpectedExits();
  }

  @Override
  public void injectFaults(Duration length, RoundContext context) {
    fleet.machines().stream().map(FleetServer::log).forEach(this::emptyIfLong);
    context
        .log()
        .serving(BrokerProcesses.names(IntStream.range(0, brokers().size()).boxed().toList()));
    try (ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor()) {
      context.health().logAdmissions(context.log(), watcher);
      nemesis.injectFor(length, eachOnce, context);
    }
  }

  @Override
  public Map<FaultKind, Integer> faults() {
    return nemesis.done();
  }

  @Override
  public OptionalLong startsWithoutProof() {
    return OptionalLong.of(startsInEmptiedLogs + fleet.startsWithoutProof());
  }

  @Override
  public void freeze() {
    fleet.machines().forEach(machine -> machine.serverProcess().kill());
  }

  @Override
  public void close() {
    fleet.close();
  }

  private static List<FaultKind> possible(List<FaultKind> wanted, Consumer<String> progress) {
    Optional<String> obstacle =
        ChaosFaults.needCuts(wanted) ? Namespaces.obstacle() : Optional.empty();
    obstacle.ifPresent(why -> progress.accept("Going without partitions. " + why));
    return wanted.stream()
        .filter(kind -> obstacle.isEmpty() || !ChaosFaults.NETWORK.contains(kind))
        .toList();
  }

  private void emptyIfLong(Path log) {
    try {
      if (Files.size(log) > LONGEST_LOG_BYTES) {
        startsInEmptiedLogs += RunDirectories.startsWithoutProof(log);
        Files.writeString(log, "");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.keel.lab.benchmark.fleet;

import dev.keel.lab.benchmark.system.RunDirectories;
import dev.keel.lab.benchmark.system.SystemUnderTest;
import dev.keel.lab.benchmark.workload.Workload;
import dev.keel.lab.fault.FaultKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A system under test's servers, running on this machine until the fleet is closed or the JVM ends.
 */
public final class ServerFleet implements AutoCloseable {
  /**
   * What the servers have used so far.
   *
   * @param cpuSeconds user and system, of every server process that there has been
   * @param peakResidentBytes of the largest single server
   * @param bytesWritten to disk, by every server process that there has been
   * @param openConnections that servers have accepted, from clients and from each other
   */
  public record Usage(
      double cpuSeconds, long peakResidentBytes, long bytesWritten, int openConnections) {
    /** What has been used since an earlier reading. */
    public Usage since(Usage earlier) {
      return new Usage(
          cpuSeconds - earlier.cpuSeconds,
          peakResidentBytes,
          bytesWritten - earlier.bytesWritten,
          openConnections);
    }
  }

  private final ChildProcesses children = new ChildProcesses();
  private final List<PortBlock> ports = new ArrayList<>();
  private final List<FleetServer> machines = new ArrayList<>();
  private final List<String> addresses = new ArrayList<>();
  private FleetNetwork network = new FleetNetwork.Loopback();
  private final ExitHook exit = new ExitHook(this::clear);

  private ServerFleet() {}

  /** Starts as many servers as a workload needs, on a network that can suffer its faults. */
  public static ServerFleet start(
      SystemUnderTest systemUnderTest, Workload workload, Path directory) {
    boolean cuttable =
        workload.faults().stream().anyMatch(fault -> fault.kind() == FaultKind.PARTITION);
    return start(systemUnderTest, workload.brokers(), cuttable, directory);
  }

  /** Starts the servers, with their data and logs under a directory. They may not serve yet. */
  public static ServerFleet start(
      SystemUnderTest systemUnderTest, int brokers, boolean cuttable, Path directory) {
    return startFirst(Integer.MAX_VALUE, systemUnderTest, brokers, cuttable, directory);
  }

  /** Starts only the first few servers. The others have their ports and disks, to start later. */
  public static ServerFleet startFirst(
      int started, SystemUnderTest systemUnderTest, int brokers, boolean cuttable, Path directory) {
    ServerFleet fleet = new ServerFleet();
    try {
      fleet.place(systemUnderTest, brokers, cuttable, directory.toAbsolutePath());
      fleet.startUpTo(started);
      return fleet;
    } catch (RuntimeException e) {
      fleet.close();
      throw e;
    }
  }

  /** The brokers', in the order of their indexes. */
  public List<String> addresses() {
    return List.copyOf(addresses);
  }

  public Usage usage() {
    List<ServerProcess.Used> used =
        machines.stream().flatMap(FleetServer::incarnations).map(ServerProcess::measure).toList();
    return new Usage(
        used.stream().mapToDouble(ServerProcess.Used::cpuSeconds).sum(),
        used.stream().mapToLong(ServerProcess.Used::peakResidentBytes).max().orElse(0),
        used.stream().mapToLong(ServerProcess.Used::bytesWritten).sum(),
        openConnections());
  }

  /** Drops every server's files from the page cache, and returns their size. */
  public long dropFromPageCache() {
    Parallel.forEach(machines, FleetServer::dropFromPageCache);
    return machines.stream().mapToLong(FleetServer::storedBytes).sum();
  }

  /** A sentence, and the end of its log, for each server that died with no fault aimed at it. */
  public List<String> unexpectedExits() {
    return machines.stream().flatMap(FleetServer::unexpectedExits).toList();
  }

  /** How many starts had no valid continuity proof, by the servers' logs. */
  public long startsWithoutProof() {
    return machines.stream()
        .map(FleetServer::log)
        .filter(Files::exists)
        .mapToLong(RunDirectories::startsWithoutProof)
        .sum();
  }

  /** Kills the servers, undoes changes to the network and deletes the data. The logs stay. */
  @Override
  public void close() {
    exit.close();
  }

  public List<FleetServer> machines() {
    return List.copyOf(machines);
  }

  /** The network of a fleet that is cuttable. */
  public Namespaces namespaces() {
    return (Namespaces) network;
  }

  private synchronized void place(
      SystemUnderTest systemUnderTest, int brokers, boolean cuttable, Path directory) {
    int servers = systemUnderTest.serverCount(brokers);
    for (int i = 0; i < servers; i++) {
      ports.add(PortBlock.claim());
    }
    if (cuttable) {
      Optional<String> obstacle = Namespaces.obstacle();
      if (obstacle.isPresent()) {
        throw new IllegalStateException(obstacle.get());
      }
      network = new Namespaces(ports.getFirst().number(), servers);
    }
    List<SystemUnderTest.Site> sites =
        IntStream.range(0, servers).mapToObj(index -> site(index, directory)).toList();
    for (SystemUnderTest.Site site : sites) {
      SystemUnderTest.Server server = systemUnderTest.server(site, sites, brokers);
      machines.add(new FleetServer(site, server, network, children));
    }
    sites.stream().limit(brokers).map(systemUnderTest::address).forEach(addresses::add);
  }

  private SystemUnderTest.Site site(int index, Path directory) {
    int firstPort = ports.get(index).port(0);
    return new SystemUnderTest.Site(
        index,
        network.host(index),
        network.listenOn(),
        firstPort,
        directory.resolve("server-" + index));
  }

  private void startUpTo(int count) {
    Parallel.forEach(machines, FleetServer::wipe);
    machines.stream().limit(count).forEach(FleetServer::start);
  }

  private int openConnections() {
    // On loopback every server sees the same table of connections, which is long.
    return machines.stream()
        .map(FleetServer::serverProcess)
        .filter(ServerProcess::isAlive)
        .limit(network instanceof FleetNetwork.Loopback ? 1 : machines.size())
        .mapToInt(serverProcess -> serverProcess.proc().connections(this::isServerPort))
        .sum();
  }

  private boolean isServerPort(int port) {
    return machines.stream().anyMatch(machine -> machine.owns(port));
  }

  private synchronized void clear() {
    machines.stream().flatMap(FleetServer::incarnations).forEach(ServerProcess::kill);
    children.close();
    network.close();
    ports.forEach(PortBlock::close);
    Parallel.forEach(machines, FleetServer::retire);
  }
}

package dev.keel.lab.bench.fleet;

import dev.keel.lab.bench.system.Contender;
import dev.keel.lab.workload.Fault;
import dev.keel.lab.workload.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A contender's servers, running on this machine until the fleet is closed or the JVM ends. */
public final class Fleet implements AutoCloseable {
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

  private final Children children = new Children();
  private final List<PortBlock> ports = new ArrayList<>();
  private final List<Machine> machines = new ArrayList<>();
  private final List<String> addresses = new ArrayList<>();
  private Network network = new Network.Loopback();
  private final ExitHook exit = new ExitHook(this::clear);

  private Fleet() {}

  /** Starts as many servers as a workload needs, on a network that can suffer its faults. */
  public static Fleet start(Contender contender, Workload workload, Path directory) {
    boolean cuttable =
        workload.faults().stream().anyMatch(fault -> fault.kind() == Fault.Kind.PARTITION);
    return start(contender, workload.brokers(), cuttable, directory);
  }

  /** Starts the servers, with their data and logs under a directory. They may not serve yet. */
  public static Fleet start(Contender contender, int brokers, boolean cuttable, Path directory) {
    Fleet fleet = new Fleet();
    try {
      fleet.place(contender, brokers, cuttable, directory.toAbsolutePath());
      fleet.startAll();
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
    List<Life.Used> used = machines.stream().flatMap(Machine::lives).map(Life::measure).toList();
    return new Usage(
        used.stream().mapToDouble(Life.Used::cpuSeconds).sum(),
        used.stream().mapToLong(Life.Used::peakResidentBytes).max().orElse(0),
        used.stream().mapToLong(Life.Used::bytesWritten).sum(),
        openConnections());
  }

  /** A sentence, and the end of its log, for each server that died with no fault aimed at it. */
  public List<String> unexpectedExits() {
    return machines.stream().flatMap(Machine::unexpectedExits).toList();
  }

  /** Kills the servers, undoes changes to the network and deletes the data. The logs stay. */
  @Override
  public void close() {
    exit.close();
  }

  public List<Machine> machines() {
    return List.copyOf(machines);
  }

  /** The network of a fleet that is cuttable. */
  public Namespaces namespaces() {
    return (Namespaces) network;
  }

  private synchronized void place(
      Contender contender, int brokers, boolean cuttable, Path directory) {
    int servers = contender.serverCount(brokers);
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
    List<Contender.Site> sites =
        IntStream.range(0, servers).mapToObj(index -> site(index, directory)).toList();
    for (Contender.Site site : sites) {
      Contender.Server server = contender.server(site, sites, brokers);
      machines.add(new Machine(site, server, network, children));
    }
    sites.stream().limit(brokers).map(contender::address).forEach(addresses::add);
  }

  private Contender.Site site(int index, Path directory) {
    int firstPort = ports.get(index).port(0);
    return new Contender.Site(
        index,
        network.host(index),
        network.listenOn(),
        firstPort,
        directory.resolve("server-" + index));
  }

  private void startAll() {
    SideBySide.forEach(machines, Machine::wipe);
    machines.forEach(Machine::start);
  }

  private int openConnections() {
    // On loopback every server sees the same table of connections, which is long.
    return machines.stream()
        .map(Machine::life)
        .filter(Life::isAlive)
        .limit(network instanceof Network.Loopback ? 1 : machines.size())
        .mapToInt(life -> life.proc().connections(this::isServerPort))
        .sum();
  }

  private boolean isServerPort(int port) {
    return machines.stream().anyMatch(machine -> machine.owns(port));
  }

  private synchronized void clear() {
    machines.stream().flatMap(Machine::lives).forEach(Life::kill);
    children.close();
    network.close();
    ports.forEach(PortBlock::close);
    SideBySide.forEach(machines, Machine::retire);
  }
}

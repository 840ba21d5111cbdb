package dev.keel.lab.cluster.chaos;

import dev.keel.lab.benchmark.fleet.FleetServer;
import dev.keel.lab.benchmark.fleet.ServerFleet;
import dev.keel.lab.benchmark.fleet.ServerProcess;
import dev.keel.lab.benchmark.keel.KeelSystem;
import dev.keel.protocol.cluster.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A run's brokers, by their indexes, and the signals that they can be sent. Each waits to take
 * hold.
 */
record BrokerProcesses(ServerFleet fleet, ClusterWaiter waiter) {
  private static final int DIAL_MILLIS = 200;

  static List<String> names(List<Integer> brokers) {
    return brokers.stream().map(KeelSystem::idOf).toList();
  }

  List<Integer> all() {
    return IntStream.range(0, fleet.machines().size()).boxed().toList();
  }

  /** Those that are neither dead nor paused. */
  List<Integer> running() {
    return all().stream()
        .filter(i -> serverProcess(i).isAlive() && !serverProcess(i).isStopped())
        .toList();
  }

  FleetServer machine(int broker) {
    return fleet.machines().get(broker);
  }

  void kill(List<Integer> brokers) {
    signal(brokers, ServerProcess::kill, "died", serverProcess -> !serverProcess.isAlive());
  }

  void terminate(List<Integer> brokers) {
    signal(
        brokers,
        ServerProcess::terminate,
        "stopped on SIGTERM",
        serverProcess -> !serverProcess.isAlive());
  }

  void pause(List<Integer> brokers) {
    signal(
        brokers, serverProcess -> serverProcess.signal("STOP"), "paused", ServerProcess::isStopped);
  }

  void resume(List<Integer> brokers) {
    signal(
        brokers,
        serverProcess -> serverProcess.signal("CONT"),
        "woke",
        serverProcess -> !serverProcess.isStopped());
  }

  void start(List<Integer> brokers) {
    brokers.forEach(broker -> machine(broker).start());
    waiter.until(names(brokers) + " listened", () -> brokers.stream().allMatch(this::listens));
  }

  private void signal(
      List<Integer> brokers,
      Consumer<ServerProcess> signal,
      String verb,
      Predicate<ServerProcess> tookHold) {
    List<ServerProcess> lives = brokers.stream().map(this::serverProcess).toList();
    lives.forEach(signal);
    waiter.until(names(brokers) + " " + verb, () -> lives.stream().allMatch(tookHold));
  }

  private ServerProcess serverProcess(int broker) {
    return machine(broker).serverProcess();
  }

  private boolean listens(int broker) {
    Address address = Address.parse(fleet.addresses().get(broker));
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), DIAL_MILLIS);
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }
}

package dev.keel.lab.chaos;

import dev.keel.lab.bench.fleet.Fleet;
import dev.keel.lab.bench.fleet.Life;
import dev.keel.lab.bench.fleet.Machine;
import dev.keel.lab.bench.keel.KeelContender;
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
record Processes(Fleet fleet, Patience patience) {
  private static final int DIAL_MILLIS = 200;

  static List<String> names(List<Integer> brokers) {
    return brokers.stream().map(KeelContender::idOf).toList();
  }

  List<Integer> all() {
    return IntStream.range(0, fleet.machines().size()).boxed().toList();
  }

  /** Those that are neither dead nor paused. */
  List<Integer> running() {
    return all().stream().filter(i -> life(i).isAlive() && !life(i).isStopped()).toList();
  }

  Machine machine(int broker) {
    return fleet.machines().get(broker);
  }

  void kill(List<Integer> brokers) {
    signal(brokers, Life::kill, "died", life -> !life.isAlive());
  }

  void terminate(List<Integer> brokers) {
    signal(brokers, Life::terminate, "stopped on SIGTERM", life -> !life.isAlive());
  }

  void pause(List<Integer> brokers) {
    signal(brokers, life -> life.signal("STOP"), "paused", Life::isStopped);
  }

  void resume(List<Integer> brokers) {
    signal(brokers, life -> life.signal("CONT"), "woke", life -> !life.isStopped());
  }

  void start(List<Integer> brokers) {
    brokers.forEach(broker -> machine(broker).start());
    patience.until(names(brokers) + " listened", () -> brokers.stream().allMatch(this::listens));
  }

  private void signal(
      List<Integer> brokers, Consumer<Life> signal, String verb, Predicate<Life> tookHold) {
    List<Life> lives = brokers.stream().map(this::life).toList();
    lives.forEach(signal);
    patience.until(names(brokers) + " " + verb, () -> lives.stream().allMatch(tookHold));
  }

  private Life life(int broker) {
    return machine(broker).life();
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

package dev.keel.lab.benchmark.fleet;

import java.util.List;

/** Where servers listen, and how their traffic reaches each other. */
sealed interface FleetNetwork extends AutoCloseable permits FleetNetwork.Loopback, Namespaces {
  String host(int server);

  String listenOn();

  /** A command that becomes {@code command}, at a server's place in the network. */
  List<String> enter(int server, List<String> command);

  @Override
  void close();

  /** The machine's own, which costs least and cannot be cut. */
  record Loopback() implements FleetNetwork {
    @Override
    public String host(int server) {
      return "127.0.0.1";
    }

    @Override
    public String listenOn() {
      return host(0);
    }

    @Override
    public List<String> enter(int server, List<String> command) {
      return command;
    }

    @Override
    public void close() {}
  }
}

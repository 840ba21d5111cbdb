package dev.keel.lab.cluster.process.tls;

import static java.util.Objects.requireNonNull;

import dev.keel.cli.broker.BrokerCommand;
import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Three real brokers that advertise their taps, so that their own traffic passes through too. */
final class TappedCluster implements AutoCloseable {
  enum Listener {
    KEEL(0),
    HTTP(3),
    GRPC(6),
    KAFKA(9);

    private final int firstPort;

    Listener(int firstPort) {
      this.firstPort = firstPort;
    }
  }

  private static final int BROKERS = 3;

  /** The sandbox reserves these ports too. */
  private static final int TAP_OFFSET = 100;

  final Sandbox sandbox = new Sandbox();
  final Path ca = sandbox.directory().resolve("certs/ca.pem");
  final List<TestProcess> brokers = new ArrayList<>();

  private final Map<Listener, List<SocketTap>> taps = new EnumMap<>(Listener.class);
  private final Map<String, String> environment = new HashMap<>();

  void start(boolean tls) throws IOException {
    for (Listener listener : Listener.values()) {
      taps.put(listener, new ArrayList<>());
      for (int i = 0; i < BROKERS; i++) {
        int port = sandbox.ports().port(listener.firstPort + i);
        tapsOf(listener).add(new SocketTap(port + TAP_OFFSET, port));
      }
    }
    if (tls) {
      run("keel", "certs", "127.0.0.1").finish().lines();
      environment.put("KEEL_TLS_CA", ca.toString());
      environment.put("KEEL_TLS_CERT", "certs/broker-127.0.0.1.pem");
      environment.put("KEEL_TLS_KEY", "certs/broker-127.0.0.1-key.pem");
    }
    environment.put("KEEL_SERVER", address(Listener.KEEL));
    for (int i = 0; i < BROKERS; i++) {
      String flags =
          "keel broker --data %d --seeds %s --listen %s --advertise %s --http %s --grpc %s --kafka %s --kafka-advertise %s"
              .formatted(
                  i,
                  address(Listener.KEEL),
                  sandbox.ports().address(Listener.KEEL.firstPort + i),
                  tapsOf(Listener.KEEL).get(i).address(),
                  sandbox.ports().address(Listener.HTTP.firstPort + i),
                  sandbox.ports().address(Listener.GRPC.firstPort + i),
                  sandbox.ports().address(Listener.KAFKA.firstPort + i),
                  tapsOf(Listener.KAFKA).get(i).address());
      brokers.add(run(flags.split(" ", -1)));
    }
    brokers.forEach(broker -> broker.awaitOutput(BrokerCommand.LISTENING));
    run("keel", "cluster", "init", "--vnodes", "4", "--wait", "3m").finish().lines();
  }

  /** The first broker's. */
  String address(Listener listener) {
    return tapsOf(listener).getFirst().address();
  }

  List<SocketTap> tapsOf(Listener listener) {
    return requireNonNull(taps.get(listener));
  }

  List<String> streams(Listener listener) {
    return tapsOf(listener).stream().flatMap(tap -> tap.streams().stream()).toList();
  }

  /** Starts a program, with the variables that point Keel's own clients at this cluster. */
  TestProcess run(String... command) {
    return command[0].equals("keel")
        ? sandbox.keel(environment, Arrays.copyOfRange(command, 1, command.length))
        : sandbox.start(environment, List.of(command));
  }

  @Override
  public void close() throws IOException {
    for (SocketTap tap : taps.values().stream().flatMap(List::stream).toList()) {
      tap.close();
    }
    sandbox.close();
  }
}

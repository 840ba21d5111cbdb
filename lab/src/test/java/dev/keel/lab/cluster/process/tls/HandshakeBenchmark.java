package dev.keel.lab.cluster.process.tls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.cli.certs.CertificateDirectory;
import dev.keel.common.Bytes;
import dev.keel.lab.benchmark.fleet.PortBlock;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network.Acceptor;
import dev.keel.runtime.Plane;
import dev.keel.runtime.real.HostObserver;
import dev.keel.runtime.real.RealHost;
import dev.keel.runtime.real.tls.BrokerTls;
import dev.keel.runtime.real.tls.TlsContext;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The CPU time that one new connection costs each of a listener's threads, when a crowd of clients
 * dials at once as after a zone's loss. Each sends a frame and awaits its echo. The build does not
 * run it: {@code mvn -pl lab -am test -Dtest=HandshakeBenchmark
 * -Dsurefire.failIfNoSpecifiedTests=false}.
 */
class HandshakeBenchmark {
  /** Half of 120,000 clients dial 2.5 brokers each, of the 267 that remain of 400. */
  private static final int CLIENTS = 560;

  private static final int ROUNDS = 5;
  private static final String HOST = "127.0.0.1";
  private static final List<String> THREADS =
      List.of("server-listener", "server-io", "server-data", "client");

  private record Client(RealHost host, Loop loop) {
    CompletableFuture<Boolean> dial(Address address) {
      var echoed = new CompletableFuture<Boolean>();
      var handler = new Handler(frame -> echoed.complete(true), () -> echoed.complete(false));
      loop.execute(
          () ->
              host.network()
                  .connect(loop, address, Plane.CLIENTS, handler)
                  .send(Bytes.wrap(new byte[20])));
      return echoed;
    }
  }

  private record Handler(Consumer<Bytes> frames, Runnable closed) implements Connection.Handler {
    @Override
    public void onFrame(Bytes frame) {
      frames.accept(frame);
    }

    @Override
    public void onClosed() {
      closed.run();
    }
  }

  @Test
  void aCrowdDialsAtOnce(@TempDir Path directory) throws IOException {
    var certificates = new CertificateDirectory(directory);
    var tls = new BrokerTls(certificates.issue(List.of(HOST), Duration.ofDays(1)), HOST);
    String ca = Files.readString(certificates.ca());
    System.out.println("round,handshake,all_served_ms,listener_us,io_us,data_loop_us,client_us");
    measure(null, () -> null, List.of("none"));
    measure(tls, () -> TlsContext.trusting(ca), List.of("full", "resumed"));
  }

  /** Each round has new clients, which dial once for each of {@code handshakes}. */
  private static void measure(
      @Nullable TlsContext tls, Supplier<@Nullable TlsContext> trust, List<String> handshakes) {
    try (PortBlock ports = PortBlock.claim();
        var server = new RealHost("server", Throwable::printStackTrace, HostObserver.NONE, tls)) {
      var address = new Address(HOST, ports.port(0));
      var echoes =
          new Acceptor(
              server.newLoop("data"), connection -> new Handler(connection::send, () -> {}));
      server.network().listen(address, Map.of(Plane.CLIENTS, echoes));
      for (int round = 1; round <= ROUNDS; round++) {
        List<Client> clients =
            Stream.generate(() -> newClient(trust.get())).limit(CLIENTS).toList();
        for (String handshake : handshakes) {
          System.out.println(
              round + "," + handshake + "," + String.join(",", dialAll(clients, address)));
        }
        clients.forEach(client -> client.host().close());
      }
    }
  }

  private static Client newClient(@Nullable TlsContext trust) {
    var host = new RealHost("client", Throwable::printStackTrace, HostObserver.NONE, trust);
    return new Client(host, host.newLoop("loop"));
  }

  private static List<String> dialAll(List<Client> clients, Address address) {
    long[] before = THREADS.stream().mapToLong(HandshakeBenchmark::cpuNanos).toArray();
    long began = System.nanoTime();
    var dials = clients.stream().map(client -> client.dial(address)).toList();
    assertThat(dials).allMatch(CompletableFuture::join);
    List<String> columns = new ArrayList<>(List.of("" + (System.nanoTime() - began) / 1_000_000));
    IntStream.range(0, before.length)
        .forEach(i -> columns.add("" + (cpuNanos(THREADS.get(i)) - before[i]) / CLIENTS / 1_000));
    return columns;
  }

  private static long cpuNanos(String threadPrefix) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(threadPrefix))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}

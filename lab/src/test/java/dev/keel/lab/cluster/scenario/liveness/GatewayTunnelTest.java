package dev.keel.lab.cluster.scenario.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.Producer;
import dev.keel.client.Start;
import dev.keel.lab.cluster.harness.Incompressible;
import dev.keel.lab.cluster.harness.SimBroker;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.wire.Frame;
import dev.keel.runtime.rpc.HostBroker;
import dev.keel.simulator.Machine;
import dev.keel.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway's broker cannot reach a topic's writer, which all other brokers do reach. */
class GatewayTunnelTest {
  private static final String TOPIC = "arrivals";

  enum Fault {
    CUT,
    HOLE_TO_WRITER,
    HOLE_FROM_WRITER
  }

  @ParameterizedTest(name = "{0} brokers, {1}")
  @CsvSource({"3, CUT", "3, HOLE_TO_WRITER", "5, HOLE_FROM_WRITER", "30, CUT"})
  void theGatewayWritesAndReadsThroughAThirdBroker(int brokers, Fault fault) {
    var link = new Link(brokers);
    SimCluster cluster = link.cluster;

    link.suffer(fault);
    var member = link.gateway.keel().join("billing", List.of(TOPIC), Start.EARLIEST);
    assertThat(link.sendFor(Duration.ofSeconds(5))).isLessThan(Duration.ofSeconds(2));

    var consumer = cluster.await(member);
    List<String> read = new ArrayList<>();
    while (read.size() < link.sent.size()) {
      var page = cluster.await(consumer.poll(100, Duration.ofSeconds(1)));
      read.addAll(SimCluster.valuesOf(page.records()));
    }
    assertThat(read).isEqualTo(link.sent);
    assertThat(cluster.writerOf(TOPIC)).isEqualTo(link.writer);
  }

  @Test
  void theTunnelLastsAsLongAsTheCut() {
    var link = new Link(3);
    link.sendFor(Duration.ofSeconds(5));
    assertThat(link.relays).isEmpty();

    link.suffer(Fault.CUT);
    link.sendFor(Duration.ofSeconds(25));
    assertThat(link.relays).hasSize(1);

    link.cluster.world().heal();
    assertThat(link.sendFor(Duration.ofSeconds(12))).isLessThan(Duration.ofSeconds(1));
    link.framesToWriter = 0;
    link.sendFor(Duration.ofSeconds(1));

    assertThat(link.framesToWriter).isPositive();
    assertThat(link.relays).hasSize(1);
    assertThat(link.cluster.readValues(TOPIC, Start.EARLIEST)).isEqualTo(link.sent);
  }

  @Test
  void anotherBrokerTakesOverFromARelayThatFreezes() {
    var link = new Link(7);
    link.suffer(Fault.CUT);
    link.sendFor(Duration.ofSeconds(3));

    link.cluster.pause(link.relays.getLast(), Duration.ofSeconds(9));

    assertThat(link.sendFor(Duration.ofSeconds(12))).isLessThan(Duration.ofSeconds(5));
    assertThat(link.cluster.readValues(TOPIC, Start.EARLIEST)).isEqualTo(link.sent);
  }

  @Test
  void aRecordThatIsSlowToReachTheRelayIsWaitedFor() {
    var link = new Link(3);
    SimCluster cluster = link.cluster;
    link.suffer(Fault.CUT);
    link.sendFor(Duration.ofSeconds(3));
    String large = Incompressible.text(600_000);
    cluster.world().setSpeed(link.writer.machine(), link.relays.getLast().machine(), 200_000);
    var reader = cluster.await(link.gateway.keel().read(TOPIC, Start.LATEST));

    cluster.await(link.producer.send(TOPIC, "a", large));
    var page = cluster.await(reader.poll(1, Duration.ofSeconds(20)));

    assertThat(SimCluster.valuesOf(page.records())).containsExactly(large);
    assertThat(link.relays).hasSize(1);
  }

  @Test
  void butFramesThatReachTheRelayAreNoSignOfTheFarBrokersLife() {
    var link = new Link(7);
    SimCluster cluster = link.cluster;
    link.suffer(Fault.CUT);
    link.sendFor(Duration.ofSeconds(3));
    cluster.world().setSpeed(link.gateway.machine(), link.relays.getLast().machine(), 2_000_000);
    link.recordBytes = 100_000;

    cluster.pause(link.writer, Duration.ofSeconds(9));

    assertThat(link.sendFor(Duration.ofSeconds(6))).isLessThan(Duration.ofSeconds(2));
  }

  private static final class Link {
    final SimCluster cluster;
    final SimBroker writer;
    final SimBroker host;
    final SimClient gateway;
    final Producer producer;
    final List<String> sent = new ArrayList<>();

    /** Those that the gateway has asked for a tunnel, in order. */
    final List<SimBroker> relays = new ArrayList<>();

    int framesToWriter;
    int recordBytes = 2000;

    Link(int brokers) {
      cluster = new SimCluster(1, brokers, StorageSettings.DEFAULT);
      cluster.createTopic(TOPIC);
      writer = cluster.writerOf(TOPIC);
      // The vnode's leader would replace a writer that it could not reach itself.
      List<SimBroker> others = new ArrayList<>(cluster.othersThan(writer));
      others.remove(cluster.leaderFor(TOPIC));
      host = others.getFirst();
      gateway = cluster.newClient(List.of(host.address()));
      gateway.keel().runIn(new HostBroker(host.address(), () -> host.node().view()));
      producer = gateway.keel().producer();
      cluster
          .world()
          .tap(
              each -> {
                if (each.from().equals(gateway.machine().name())) {
                  note(each.to(), Frame.CODEC.decode(each.frame()));
                }
              });
      sendFor(Duration.ofSeconds(1));
    }

    /** A gateway has a machine of its own here, so it is given its broker's fault. */
    void suffer(Fault fault) {
      for (Machine near : List.of(host.machine(), gateway.machine())) {
        switch (fault) {
          case CUT -> cluster.world().partition(List.of(near), List.of(writer.machine()));
          case HOLE_TO_WRITER -> cluster.world().dropPacketsOver(1400, near, writer.machine());
          case HOLE_FROM_WRITER -> cluster.world().dropPacketsOver(1400, writer.machine(), near);
        }
      }
    }

    /** Sends ten records a second, without waiting, and returns the longest wait for an answer. */
    Duration sendFor(Duration period) {
      List<CompletableFuture<Duration>> waits = new ArrayList<>();
      for (long i = 0; i < period.toMillis() / 100; i++) {
        Duration began = cluster.world().now();
        sent.add(sent.size() + Incompressible.text(recordBytes));
        waits.add(
            producer
                .send(TOPIC, "a", sent.getLast())
                .thenApply(id -> cluster.world().now().minus(began)));
        cluster.runFor(Duration.ofMillis(100));
      }
      return waits.stream().map(cluster::await).max(Duration::compareTo).orElseThrow();
    }

    private void note(String to, Frame frame) {
      framesToWriter += frame instanceof Frame.Call && to.equals(writer.machine().name()) ? 1 : 0;
      if (frame instanceof Frame.Tunnel) {
        cluster.brokers().stream()
            .filter(broker -> broker.machine().name().equals(to))
            .forEach(relays::add);
      }
    }
  }
}

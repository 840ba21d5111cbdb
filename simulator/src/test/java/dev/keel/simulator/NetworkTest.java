package dev.keel.simulator;

import static dev.keel.simulator.RecordingHandler.CLOSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Host;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NetworkTest {
  private static final Address ADDRESS = new Address("server", 9);

  /** A client that has connected to a server. */
  private static final class Pair {
    final World world;
    final Machine server;
    final Machine client;
    final RecordingHandler serverRecordingHandler = new RecordingHandler();
    final RecordingHandler clientRecordingHandler = new RecordingHandler();
    final List<Connection> accepted = new ArrayList<>();
    final Host clientHost;
    final Connection connection;

    Pair(long seed) {
      world = new World(seed);
      server = world.addMachine("server");
      client = world.addMachine("client");
      Host host = server.start();
      var acceptor =
          new Network.Acceptor(
              host.newLoop("main"),
              incoming -> {
                accepted.add(incoming);
                return serverRecordingHandler;
              });
      host.network().listen(ADDRESS, Map.of(Plane.DATA, acceptor));
      clientHost = client.start();
      connection = connect(ADDRESS, Plane.DATA, clientRecordingHandler);
      settle();
    }

    Connection connect(Address address, Plane plane, RecordingHandler recordingHandler) {
      return clientHost
          .network()
          .connect(clientHost.newLoop("main"), address, plane, recordingHandler);
    }

    void send(String text) {
      connection.send(Bytes.utf8(text));
    }

    void settle() {
      world.runFor(Duration.ofSeconds(1));
    }
  }

  private final Pair pair = new Pair(1);

  @Test
  void framesKeepTheirOrderAndComeBeforeTheClose() {
    List<String> sent = IntStream.range(0, 100).mapToObj(Integer::toString).toList();
    sent.forEach(pair::send);
    pair.connection.close();
    pair.send("too late");
    pair.settle();

    assertThat(String.join(" ", pair.serverRecordingHandler.heard))
        .isEqualTo(String.join(" ", sent) + " " + CLOSED);
    assertThat(pair.clientRecordingHandler.heard).isEmpty();
    assertThat(pair.server.openConnections()).isZero();
  }

  @Test
  void aCutHoldsFramesOneWayUntilItHeals() {
    pair.world.cut(pair.client, pair.server);
    pair.send("one");
    pair.send("two");
    pair.accepted.getFirst().send(Bytes.utf8("back"));
    pair.settle();
    assertThat(pair.serverRecordingHandler.heard).isEmpty();
    assertThat(pair.clientRecordingHandler.heard).containsExactly("back");

    pair.world.heal();
    pair.settle();

    assertThat(pair.serverRecordingHandler.heard).containsExactly("one", "two");
  }

  @Test
  void aKillClosesConnectionsAndRefusesNewOnes() {
    var late = new RecordingHandler();
    pair.server.kill();
    pair.connect(ADDRESS, Plane.DATA, late);
    pair.settle();

    assertThat(pair.clientRecordingHandler.heard).containsExactly(CLOSED);
    assertThat(late.heard).containsExactly(CLOSED);
  }

  @Test
  void aPowerCutIsSilentUntilTheMachineIsBack() {
    pair.server.cutPower();
    pair.send("anyone?");
    pair.settle();
    assertThat(pair.clientRecordingHandler.heard).isEmpty();

    pair.server.start();
    pair.settle();

    assertThat(pair.clientRecordingHandler.heard).containsExactly(CLOSED);
    assertThat(pair.serverRecordingHandler.heard).isEmpty();
  }

  @Test
  void aPausedServerTakesConnectionsAndBuildsABacklog() {
    pair.server.pause();
    pair.connect(ADDRESS, Plane.DATA, new RecordingHandler());
    pair.send("x".repeat(1 << 20));
    pair.settle();
    assertThat(pair.connection.backlogBytes()).isPositive();

    pair.server.resume();
    pair.settle();

    assertThat(pair.accepted).hasSize(2);
    assertThat(pair.serverRecordingHandler.heard).hasSize(1);
    assertThat(pair.connection.backlogBytes()).isZero();
  }

  @Test
  void aBreakLosesWhatIsInFlightAndBothEndsHear() {
    pair.send("lost");
    pair.world.breakConnections(pair.server, pair.client);
    pair.settle();

    assertThat(pair.serverRecordingHandler.heard).containsExactly(CLOSED);
    assertThat(pair.clientRecordingHandler.heard).containsExactly(CLOSED);
  }

  @Test
  void anOverlongFrameClosesTheConnection() {
    pair.connection.send(Bytes.wrap(new byte[Network.MAX_FRAME_BYTES + 1]));
    pair.settle();

    assertThat(pair.serverRecordingHandler.heard).containsExactly(CLOSED);
    assertThat(pair.clientRecordingHandler.heard).containsExactly(CLOSED);
  }

  @Test
  void nothingAnswersAtAnUnknownHostOrPlane() {
    var recordingHandler = new RecordingHandler();
    pair.connect(new Address("nowhere", 9), Plane.DATA, recordingHandler);
    pair.connect(ADDRESS, Plane.CONTROL, recordingHandler);
    pair.settle();

    assertThat(recordingHandler.heard).containsExactly(CLOSED, CLOSED);
  }

  @Test
  void theTraceDependsOnTheSeedAndTheBytesAndNothingElse() {
    assertThat(traceOf(3, "a"))
        .isEqualTo(traceOf(3, "a"))
        .isNotEqualTo(traceOf(4, "a"))
        .isNotEqualTo(traceOf(3, "b"));
  }

  private static long traceOf(long seed, String text) {
    var pair = new Pair(seed);
    pair.send(text);
    pair.settle();
    return pair.world.traceHash();
  }

  @Test
  void aHeldFrameHoldsUpItsOwnConnectionAndNoOther() {
    var pair = new Pair(1);
    List<String> arrived = new ArrayList<>();
    pair.world.tap(
        sent -> {
          String text = sent.frame().toUtf8();
          sent.onArrival(() -> arrived.add(text));
          sent.hold(text.equals("held") ? Duration.ofMillis(500) : Duration.ZERO);
        });

    pair.send("held");
    pair.send("behind");
    pair.connect(ADDRESS, Plane.DATA, new RecordingHandler()).send(Bytes.utf8("beside"));
    pair.settle();

    assertThat(pair.serverRecordingHandler.heard)
        .containsExactly("beside", "held", "behind")
        .isEqualTo(arrived);
  }

  @Test
  void aRepeatedFrameComesOnAConnectionThatBeginsAsItsOwnDid() {
    var pair = new Pair(1);
    List<Transmission> sent = new ArrayList<>();
    pair.world.tap(sent::add);
    List.of("hello", "one", "two").forEach(pair::send);
    pair.settle();
    pair.serverRecordingHandler.heard.clear();

    sent.getLast().repeat();
    pair.settle();

    assertThat(pair.serverRecordingHandler.heard)
        .containsExactly("hello", "two", RecordingHandler.CLOSED);
    assertThat(pair.accepted).hasSize(2);
  }

  @Test
  void framesWhosePacketsAreLostComeLateAndInOrder() {
    var pair = new Pair(1);
    pair.world.losePackets(pair.client, pair.server, 1);

    List.of("one", "two").forEach(pair::send);
    pair.settle();
    assertThat(pair.serverRecordingHandler.heard).isEmpty();

    pair.world.runFor(World.MAX_RETRANSMISSION_DELAY);
    assertThat(pair.serverRecordingHandler.heard).containsExactly("one", "two");
  }
}

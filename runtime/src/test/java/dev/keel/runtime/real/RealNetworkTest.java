package dev.keel.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.Address;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RealNetworkTest {
  private static final Bytes HELLO = Bytes.utf8("hello");

  private final Loopback net = new Loopback();

  @AfterEach
  void nothingWasFatal() {
    net.close();
    assertThat(net.fatal).isNotDone();
  }

  @Test
  void framesOfEverySizeArriveWholeAndInOrder() throws Exception {
    net.serveEchoes();
    var random = new SplittableRandom(1);
    List<Bytes> frames = new ArrayList<>();
    for (int size : new int[] {0, 1, 65_536, 0, Network.MAX_FRAME_BYTES, 3, 300_000}) {
      byte[] frame = new byte[size + 1];
      random.nextBytes(frame);
      frames.add(Bytes.wrap(frame, 1, size));
    }
    IntStream.range(0, 50_000).forEach(i -> frames.add(Bytes.utf8("frame " + i)));
    RecordingHandler recordingHandler = new RecordingHandler();

    Connection connection = net.connect(net.address, Plane.DATA, recordingHandler, frames);

    for (Bytes frame : frames) {
      assertThat(recordingHandler.nextFrame()).isEqualTo(frame);
    }
    assertThat(net.onClient(connection::backlogBytes)).isZero();
  }

  @Test
  void eachOfManyConnectionsIsServedOnItsPlanesLoop() throws Exception {
    net.serve(c -> Loopback.onFrame(f -> c.send(Bytes.utf8(Thread.currentThread().getName()))));
    for (int i = 0; i < 100; i++) {
      for (Plane plane : Plane.values()) {
        RecordingHandler recordingHandler = new RecordingHandler();
        Connection connection = net.connect(net.address, plane, recordingHandler, List.of(HELLO));
        String beforeTheMove = recordingHandler.nextFrame().toUtf8();
        net.client.execute(() -> connection.send(HELLO));

        assertThat(List.of(beforeTheMove, recordingHandler.nextFrame().toUtf8()))
            .containsOnly("test-" + plane.name().toLowerCase(Locale.ROOT));
        net.client.execute(connection::close);
      }
    }
  }

  @Test
  void aTurnsFramesWaitForItsDeferredTasks() throws Exception {
    var backlog = new CompletableFuture<Long>();
    net.serveEchoes();
    RecordingHandler recordingHandler = new RecordingHandler();
    Connection connection = net.connect(net.address, Plane.DATA, recordingHandler, List.of(HELLO));
    recordingHandler.nextFrame();

    net.client.execute(
        () -> {
          connection.send(HELLO);
          net.client.defer(
              () -> net.client.defer(() -> backlog.complete(connection.backlogBytes())));
        });

    assertThat(backlog.get()).isEqualTo(Integer.BYTES + HELLO.length());
    assertThat(recordingHandler.nextFrame()).isEqualTo(HELLO);
  }

  @Test
  void whatIsSentBeforeACloseArrivesAndTheCloserHearsNoMore() throws Exception {
    RecordingHandler closer = new RecordingHandler();
    net.serve(
        connection ->
            new Connection.Handler() {
              @Override
              public void onFrame(Bytes frame) {
                closer.onFrame(frame);
                connection.send(frame);
                connection.close();
              }

              @Override
              public void onClosed() {
                closer.onClosed();
              }
            });

    RecordingHandler recordingHandler = net.send(HELLO, HELLO);

    assertThat(recordingHandler.nextFrame()).isEqualTo(HELLO);
    recordingHandler.expectClose();
    net.close();
    assertThat(closer.nextFrame()).isEqualTo(HELLO);
    assertThat(closer.isEmpty()).isTrue();
  }

  @Test
  void aNameIsResolved() throws Exception {
    net.serveEchoes();
    RecordingHandler recordingHandler = new RecordingHandler();

    net.connect(
        new Address("localhost", net.address.port()), Plane.DATA, recordingHandler, List.of(HELLO));

    assertThat(recordingHandler.nextFrame()).isEqualTo(HELLO);
  }

  @Test
  void aFailureToConnectIsAClose() throws Exception {
    RecordingHandler unknown = new RecordingHandler();
    net.connect(new Address("not:an:address", 1), Plane.DATA, unknown, List.of(HELLO));

    unknown.expectClose();
    net.send(HELLO).expectClose();
  }

  @Test
  void aBusyLoopStillReadsAndWrites() throws Exception {
    net.serveEchoes();
    net.client.execute(() -> RealLoopTest.forever(net.client::execute));
    net.client.execute(() -> RealLoopTest.forever(net.client::defer));

    assertThat(net.send(HELLO).nextFrame()).isEqualTo(HELLO);
  }

  @Test
  void aPortInUseIsRefusedInPlainWords() {
    net.serveEchoes();

    assertThatThrownBy(net::serveEchoes)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessage("Cannot listen at " + net.address + ": address already in use.");
  }

  @Test
  void aPortCanBeBoundAgainWhileItsOldConnectionsLinger() throws Exception {
    net.serveEchoes();
    try (Socket old = net.raw("4b45454c0301" + "00000000");
        var successor = new Loopback()) {
      old.getInputStream().readNBytes(4);
      net.close();
      assertThat(old.getInputStream().read()).isEqualTo(-1);

      var acceptor = new Network.Acceptor(successor.client, c -> Loopback.onFrame(c::send));
      successor.host.network().listen(net.address, Map.of(Plane.DATA, acceptor));
      RecordingHandler recordingHandler = new RecordingHandler();
      successor.connect(net.address, Plane.DATA, recordingHandler, List.of(HELLO));

      assertThat(recordingHandler.nextFrame()).isEqualTo(HELLO);
    }
  }
}

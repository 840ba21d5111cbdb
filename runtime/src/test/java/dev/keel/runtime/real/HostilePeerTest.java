package dev.keel.runtime.real;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.Bytes;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Plane;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HostilePeerTest {
  private static final String PREAMBLE = "4b45454c0301";
  private static final Bytes HELLO = Bytes.utf8("hello");

  private final Loopback net = new Loopback(Duration.ofDays(1));

  @AfterEach
  void nothingWasFatal() {
    net.close();
    assertThat(net.fatal).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "474554202f20485454502f312e310d0a", // an HTTP request
        "4b45454c7f01", // a later version
        "4b45454c0307", // no such plane
        PREAMBLE + "01000001", // one byte too long
        PREAMBLE + "ffffffff"
      })
  void nonsenseClosesOnlyItsOwnConnection(String hex) throws Exception {
    net.serveEchoes();
    RecordingHandler recordingHandler = new RecordingHandler();
    Connection bystander = net.connect(net.address, Plane.DATA, recordingHandler, List.of(HELLO));
    recordingHandler.nextFrame();

    try (Socket socket = net.raw(hex)) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    net.client.execute(() -> bystander.send(HELLO));
    assertThat(recordingHandler.nextFrame()).isEqualTo(HELLO);
  }

  @Test
  void anUnfinishedPreambleIsNotAwaitedForEver() throws Exception {
    try (var impatient = new Loopback(Duration.ofMillis(50))) {
      impatient.serveEchoes();
      try (Socket socket = impatient.raw("4b45")) {
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void bytesMayComeOneAtATime() throws Exception {
    net.serveEchoes();
    try (Socket socket = net.raw("")) {
      for (byte next : HexFormat.of().parseHex(PREAMBLE + "000000020708")) {
        socket.getOutputStream().write(next);
        // A whole exchange on the same loops lets the byte be read alone.
        net.send(HELLO).nextFrame();
      }

      assertThat(socket.getInputStream().readNBytes(6)).containsExactly(0, 0, 0, 2, 7, 8);
    }
  }

  @Test
  void aPeerThatSpeaksAndLeavesAtOnceIsHeard() throws Exception {
    RecordingHandler server = new RecordingHandler();
    net.serve(connection -> server);
    for (int i = 0; i < 300; i++) {
      net.raw(PREAMBLE + "000000026869").close();

      assertThat(server.nextFrame().toUtf8()).isEqualTo("hi");
      server.expectClose();
    }
  }

  @Test
  void peersThatResetAtAnyStageHarmNobody() throws Exception {
    net.serveEchoes();
    String whole = PREAMBLE + "000000026869";
    for (int i = 0; i < 1000; i++) {
      try (Socket socket = net.raw(whole.substring(0, 2 * (i % 13)))) {
        socket.setSoLinger(true, 0);
      }
    }

    assertThat(net.send(HELLO).nextFrame()).isEqualTo(HELLO);
  }

  @Test
  void aFloodOnOneConnectionLeavesRoomForAnother() throws Exception {
    net.serve(c -> Loopback.onFrame(f -> Optional.of(f).filter(HELLO::equals).ifPresent(c::send)));
    try (Socket flood = net.raw(PREAMBLE)) {
      var flowing = new CompletableFuture<Boolean>();
      Thread.ofPlatform().daemon().start(() -> sendEmptyFramesUntilClosed(flood, flowing));
      flowing.get();

      assertThat(net.send(HELLO).nextFrame()).isEqualTo(HELLO);
    }
  }

  @Test
  void aBacklogThatOnlyGrowsEndsTheConnection() throws Exception {
    net.serveEchoes();
    Bytes large = Bytes.wrap(new byte[1 << 20]);
    int tooMany = (int) (RealConnection.MAX_BACKLOG_BYTES / large.length()) + 1;

    net.send(Collections.nCopies(tooMany, large).toArray(Bytes[]::new)).expectClose();
  }

  private static void sendEmptyFramesUntilClosed(
      Socket socket, CompletableFuture<Boolean> flowing) {
    byte[] frames = new byte[8 << 20];
    try {
      while (true) {
        socket.getOutputStream().write(frames);
        flowing.complete(true);
      }
    } catch (IOException closed) {
      flowing.completeExceptionally(closed);
    }
  }
}

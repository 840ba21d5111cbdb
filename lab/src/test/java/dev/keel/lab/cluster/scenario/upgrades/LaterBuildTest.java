package dev.keel.lab.cluster.scenario.upgrades;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.client.internal.session.ClientSession;
import dev.keel.common.Bytes;
import dev.keel.common.ErrorCode;
import dev.keel.common.Outcome;
import dev.keel.lab.cluster.harness.SimClient;
import dev.keel.lab.cluster.harness.SimCluster;
import dev.keel.protocol.Tag;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VersionRange;
import dev.keel.protocol.codec.Codec;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.Frame;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Host;
import dev.keel.runtime.Network;
import dev.keel.runtime.Plane;
import dev.keel.runtime.rpc.ConnectionPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** One end of a connection sends what only a later build knows. */
class LaterBuildTest {
  private static final Address ADDRESS = new Address("later", 7400);
  private static final DiskId DISK = new DiskId(1);

  /** A later build's frames, with this build's tags. */
  sealed interface LaterFrame {
    @Tag(3)
    record LaterCall(long id, LaterRequest request) implements LaterFrame {}

    @Tag(5)
    record LaterRefusal(long id, LaterFailure failure) implements LaterFrame {}

    @Tag(999)
    record NewNotice(long number) implements LaterFrame {}
  }

  sealed interface LaterRequest {
    @Tag(999)
    record NewRequest(long number) implements LaterRequest {}
  }

  enum LaterCode {
    @Tag(0)
    OLD_CODE,
    @Tag(999)
    NEW_CODE
  }

  record LaterFailure(LaterCode code, Outcome outcome, String message) {}

  private static final Codec<LaterFrame> LATER = Codec.of(LaterFrame.class);
  private static final Bytes NOTICE = LATER.encode(new LaterFrame.NewNotice(1));

  private final SimCluster cluster = new SimCluster(1);
  private final SimClient client = cluster.newClient();
  private int connectionsAccepted;

  @Test
  void aBrokerRefusesAnUnknownRequestDropsAnUnknownNoticeAndGoesOn() {
    List<Frame> replies =
        sendToBroker(
            Frame.CODEC.encode(new Frame.Hello(null, null)),
            LATER.encode(new LaterFrame.LaterCall(7, new LaterRequest.NewRequest(1))),
            NOTICE,
            Frame.CODEC.encode(new Frame.Call(8, new ClusterRequest.View())));

    assertThat(replies).hasSize(3);
    Frame.Refusal refusal = (Frame.Refusal) replies.get(1);
    assertThat(refusal.id()).isEqualTo(7);
    assertThat(refusal.failure().code()).isEqualTo(ErrorCode.UNSUPPORTED);
    assertThat(refusal.failure().isRefusal()).isTrue();
    assertThat(((Frame.Answer) replies.get(2)).id()).isEqualTo(8);
  }

  @Test
  void aBrokerTellsItsVersionsToACallerWithNoneInCommonAndServesNothing() {
    List<Frame> replies =
        sendToBroker(
            Frame.CODEC.encode(new Frame.Hello(null, null, new VersionRange(8, 9), null)),
            Frame.CODEC.encode(new Frame.Call(1, new ClusterRequest.View())));

    assertThat(replies).containsExactly(new Frame.Welcome(VersionRange.PROTOCOL));
  }

  @Test
  void anUnknownErrorCodeFailsOneCallAndKeepsItsMessageAndOutcome() {
    ConnectionPool connections = connectToLaterBroker(new VersionRange(1, 9));

    for (int call = 0; call < 2; call++) {
      assertThat(failureOfACall(connections))
          .isEqualTo(Failure.unknown(ErrorCode.UNSUPPORTED, "The quota is used up."));
    }

    assertThat(connectionsAccepted).isOne();
  }

  @Test
  void aCallerNamesBothVersionsIfThereIsNoneInCommon() {
    Failure failure = failureOfACall(connectToLaterBroker(new VersionRange(8, 9)));

    assertThat(failure.isRefusal()).isTrue();
    assertThat(failure.message())
        .contains("speaks protocol version " + VersionRange.PROTOCOL, "speaks 8 to 9");
  }

  @Test
  void aClientNamesBothVersionsIfItsSeedHasNoneInCommon() {
    connectToLaterBroker(new VersionRange(8, 9));

    Failure failure =
        cluster.awaitFailure(cluster.newClient(List.of(ADDRESS)).keel().clusterAdmin().view());

    assertThat(failure.message()).contains("speaks 8 to 9");
  }

  /** Its Raft messages and its replies to fences mean something else. */
  @Test
  void aBrokerOfTheFirstProtocolIsTurnedAwayInWordsThatItLogs() {
    List<Frame> replies =
        sendToBroker(
            Frame.CODEC.encode(new Frame.Hello(DISK, null, new VersionRange(1, 1), null)),
            Frame.CODEC.encode(new Frame.Call(1, new ClusterRequest.View())));

    assertThat(replies)
        .singleElement()
        .isInstanceOfSatisfying(
            Frame.Refusal.class,
            refusal -> assertThat(refusal.failure().message()).contains("protocol version"));
  }

  private List<Frame> sendToBroker(Bytes... frames) {
    List<Frame> replies = new ArrayList<>();
    client
        .loop()
        .execute(
            () -> {
              Connection connection =
                  client
                      .network()
                      .connect(
                          client.loop(),
                          cluster.seeds().getFirst(),
                          Plane.CLIENTS,
                          handler(replies::add));
              List.of(frames).forEach(connection::send);
            });
    cluster.runFor(Duration.ofMillis(100));
    return replies;
  }

  /** The broker answers each call with an unknown notice, and then an unknown error code. */
  private ConnectionPool connectToLaterBroker(VersionRange versions) {
    Host host = cluster.world().addMachine(ADDRESS.host()).start();
    Function<Connection, Connection.Handler> accept =
        connection -> {
          connectionsAccepted++;
          connection.send(Frame.CODEC.encode(new Frame.Welcome(versions)));
          return handler(
              frame -> {
                if (frame instanceof Frame.Call call) {
                  connection.send(NOTICE);
                  connection.send(
                      LATER.encode(
                          new LaterFrame.LaterRefusal(
                              call.id(),
                              new LaterFailure(
                                  LaterCode.NEW_CODE, Outcome.UNKNOWN, "The quota is used up."))));
                }
              });
        };
    var acceptor = new Network.Acceptor(host.newLoop("server"), accept);
    host.network().listen(ADDRESS, Map.of(Plane.DATA, acceptor, Plane.CLIENTS, acceptor));
    return new ConnectionPool(
        client.loop(), client.network(), Plane.DATA, null, disk -> Optional.of(ADDRESS));
  }

  private Failure failureOfACall(ConnectionPool connections) {
    CompletableFuture<ClusterView> answer = new CompletableFuture<>();
    client
        .loop()
        .execute(
            () ->
                connections.call(
                    DISK,
                    new ClusterRequest.View(),
                    result -> ClientSession.complete(answer, result)));
    return cluster.awaitFailure(answer);
  }

  private static Connection.Handler handler(Consumer<Frame> onFrame) {
    return new Connection.Handler() {
      @Override
      public void onFrame(Bytes frame) {
        onFrame.accept(Frame.CODEC.decode(frame));
      }

      @Override
      public void onClosed() {}
    };
  }
}

package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import dev.keel.protocol.cluster.Address;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.segment.TopicId;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.LongStream;
import keel.v1.KeelGrpc;
import keel.v1.Member;
import keel.v1.NewRecord;
import keel.v1.ProduceRequest;
import keel.v1.ReadRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a stranger, or a token with few rights, can make the gRPC and Kafka listeners hold. */
@Timeout(120)
class GatewayLimitsIT {
  @AutoClose private static final TokenCluster CLUSTER = new TokenCluster();

  private final ManagedChannel channel =
      Grpc.newChannelBuilder(CLUSTER.grpc(), InsecureChannelCredentials.create()).build();

  @AfterEach
  void disconnect() {
    channel.shutdownNow();
  }

  @ParameterizedTest(name = "compressed with {0}")
  @ValueSource(strings = {"identity", "gzip"})
  void aHealthWatchMayNameOnlyAShortService(String compression) {
    watch("x".repeat(100), compression);

    assertThatThrownBy(() -> watch("x".repeat(8_000_000), compression))
        .isInstanceOf(StatusRuntimeException.class);
  }

  @Test
  void aConnectionMayHaveOnlyAFewHealthWatches() {
    for (int i = 0; i < 8; i++) {
      watch("", "identity");
    }

    assertThatThrownBy(() -> watch("", "identity")).hasMessageContaining("too many calls");
  }

  @Test
  void aConnectionThatHasOnlyBeenRefusedIsClosed() {
    assertThatThrownBy(
            () -> KeelGrpc.newBlockingStub(channel).heartbeat(Member.getDefaultInstance()))
        .hasMessageContaining("UNAUTHENTICATED");

    assertThat(
            Deadline.after(TestProcess.PATIENCE)
                .await(() -> channel.getState(false) != ConnectivityState.READY))
        .isTrue();
  }

  @Test
  void aProduceStreamMayHaveOnlyAShortName() throws Exception {
    String topic = CLUSTER.createTopic("named");
    String secret = CLUSTER.issue("produce:topic:" + topic).secret();
    var request =
        ProduceRequest.newBuilder()
            .setTopic(topic)
            .setSequence(0)
            .addRecords(NewRecord.newBuilder().setKey(ByteString.copyFromUtf8("k")));

    try (GrpcTokenCaller grpc = new GrpcTokenCaller(CLUSTER.grpc())) {
      var method = KeelGrpc.getProduceMethod();
      assertThat(grpc.open(secret, method, request.setProducer("x".repeat(1_000)).build()).read())
          .isNotNull();
      var longer = grpc.open(secret, method, request.setProducer("x".repeat(8_000_000)).build());
      assertThatThrownBy(longer::read).hasMessageContaining("A producer's name may have up to");
    }
  }

  @Test
  void theRequestsThatOpenCallsKeepShareABudget() throws Exception {
    String topic = CLUSTER.createTopic("read");
    String secret = CLUSTER.issue("consume:topic:" + topic).secret();
    CLUSTER.operator().publish(topic, "first");
    String cursor =
        CLUSTER.operator().ok("GET /v1/topics/" + topic + "/records", "").path("cursor").asText();
    Map<TopicId, StepFunction> positions =
        new LinkedHashMap<>(DecodedCursor.parse(cursor).positions());
    positions.replaceAll((id, end) -> StepFunction.ZERO);
    LongStream.range(0, 32_000).forEach(id -> positions.put(new TopicId(id), StepFunction.ZERO));
    ReadRequest request =
        ReadRequest.newBuilder()
            .setTopic(topic)
            .setStart(new DecodedCursor(positions, null).toString())
            .build();

    try (GrpcTokenCaller grpc = new GrpcTokenCaller(CLUSTER.grpc())) {
      assertThatThrownBy(
              () -> {
                for (int open = 0; open < 128; open++) {
                  grpc.open(secret, KeelGrpc.getReadMethod(), request).read();
                }
              })
          .hasMessageContaining("too much data in flight");
    }
  }

  @Test
  void aStrangerGetsAnswersToOnlyAFewKafkaRequests() throws IOException {
    ByteBuffer apiVersions = ByteBuffer.allocate(14 * 1_000);
    while (apiVersions.hasRemaining()) {
      apiVersions.putInt(10).putShort((short) 18).putShort((short) 0).putInt(1).putShort((short) 0);
    }
    Address kafka = Address.parse(CLUSTER.kafka());

    try (Socket socket = new Socket(kafka.host(), kafka.port())) {
      socket.getOutputStream().write(apiVersions.array());
      var answers = new DataInputStream(socket.getInputStream());
      for (int i = 0; i < 8; i++) {
        answers.skipNBytes(answers.readInt());
      }
      assertThat(answers.read()).isEqualTo(-1);
    }
  }

  private void watch(String service, String compression) {
    var unused =
        HealthGrpc.newBlockingStub(channel)
            .withCompression(compression)
            .watch(HealthCheckRequest.newBuilder().setService(service).build())
            .next();
  }
}

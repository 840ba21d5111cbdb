package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keel.v1.KeelGrpc;
import keel.v1.NewRecord;
import keel.v1.ProduceRequest;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an open gRPC call keeps of its request is charged to no budget. */
@Timeout(300)
@Attack
class LongProducerNameAttackIT {
  private static final int STREAMS = 700;

  @ParameterizedTest(name = "a name of {0} bytes")
  @ValueSource(ints = {100, 8_000_000})
  void aProducersOpenStreamsDoNotEndTheBroker(int nameBytes) throws InterruptedException {
    try (TokenCluster cluster = new TokenCluster();
        GrpcTokenCaller grpc = new GrpcTokenCaller(cluster.grpc())) {
      String topic = cluster.createTopic("arrivals");
      String secret = cluster.issue("produce:topic:" + topic).secret();
      ProduceRequest request =
          ProduceRequest.newBuilder()
              .setTopic(topic)
              .setProducer("x".repeat(nameBytes))
              .setSequence(0)
              .addRecords(NewRecord.newBuilder().setKey(ByteString.copyFromUtf8("k")))
              .build();

      List<BlockingClientCall<?, ?>> open = new ArrayList<>();
      try {
        while (open.size() < STREAMS) {
          open.add(grpc.open(secret, KeelGrpc.getProduceMethod(), request));
          open.getLast().read();
        }
      } catch (StatusException refusedOrGone) {
        Thread.sleep(Duration.ofSeconds(2));
      }

      assertThat(cluster.logs().lines().filter(line -> line.contains("OutOfMemoryError")))
          .as("after %d streams", open.size())
          .isEmpty();
    }
  }
}

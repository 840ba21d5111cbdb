package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** gRPC's health service needs no token, and a watch keeps the name that it was given. */
@Timeout(300)
@Attack
class HealthWatchAttackIT {
  private static final int WATCHES = 700;

  @ParameterizedTest(name = "names of {0} bytes")
  @ValueSource(ints = {100, 8_000_000})
  void aStrangersWatchesDoNotEndTheBroker(int nameBytes) throws InterruptedException {
    try (TokenCluster cluster = new TokenCluster()) {
      ManagedChannel channel =
          Grpc.newChannelBuilder(cluster.grpc(), InsecureChannelCredentials.create()).build();
      var health = HealthGrpc.newBlockingStub(channel).withCompression("gzip");
      List<Iterator<?>> open = new ArrayList<>();
      try {
        for (int i = 0; i < WATCHES; i++) {
          String name = i + "x".repeat(nameBytes);
          open.add(health.watch(HealthCheckRequest.newBuilder().setService(name).build()));
          open.getLast().next();
        }
      } catch (StatusRuntimeException refusedOrGone) {
        Thread.sleep(Duration.ofSeconds(2));
      } finally {
        channel.shutdownNow();
      }

      assertThat(cluster.logs().lines().filter(line -> line.contains("OutOfMemoryError")))
          .as("after %d watches", open.size())
          .isEmpty();
      cluster.operator().ok("GET /health/live", "");
    }
  }

  @Test
  void aStrangersWatchesCountAgainstTheLimitOnCalls() {
    try (TokenCluster cluster = new TokenCluster()) {
      ManagedChannel channel =
          Grpc.newChannelBuilder(cluster.grpc(), InsecureChannelCredentials.create()).build();
      int open = 0;
      try {
        for (; open < 20_000; open++) {
          HealthGrpc.newBlockingStub(channel)
              .withDeadlineAfter(Duration.ofMinutes(2))
              .watch(HealthCheckRequest.getDefaultInstance())
              .next();
        }
      } catch (StatusRuntimeException refused) {
        cluster.operator().ok("GET /health/live", "");
      } finally {
        channel.shutdownNow();
      }

      assertThat(open).as("calls open on one connection").isLessThanOrEqualTo(8_192);
    }
  }
}

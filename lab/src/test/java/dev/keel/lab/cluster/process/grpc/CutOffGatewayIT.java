package dev.keel.lab.cluster.process.grpc;

import static dev.keel.lab.cluster.process.grpc.GrpcCaller.failureOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import keel.v1.ReadRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class CutOffGatewayIT {
  @AutoClose private final DevClusterFixture cluster = DevClusterFixture.start();
  @AutoClose private final GrpcCaller caller = new GrpcCaller(cluster.grpc(0));

  @Test
  void aReaderThatHasCaughtUpIsToldThatItsBrokerIsCutOff() {
    caller.createTopic("arrivals");
    var pages = caller.keel.read(ReadRequest.newBuilder().setTopic("arrivals").build());
    pages.next();

    cluster.pause(1);
    cluster.pause(2);

    assertThat(
            failureOf(
                () -> {
                  for (int seconds = 0; seconds < 60; seconds++) {
                    pages.next();
                  }
                }))
        .isEqualTo("UNAVAILABLE MINORITY refused");
    var health =
        HealthGrpc.newBlockingStub(caller.channel).watch(HealthCheckRequest.getDefaultInstance());
    ServingStatus status = health.next().getStatus();
    assertThat(status == ServingStatus.SERVING ? health.next().getStatus() : status)
        .isEqualTo(ServingStatus.NOT_SERVING);
  }
}

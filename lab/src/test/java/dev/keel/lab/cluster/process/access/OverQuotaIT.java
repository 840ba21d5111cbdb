package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.protocol.access.AccessRule;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keel.v1.ConsumeRequest;
import keel.v1.JoinRequest;
import keel.v1.KeelGrpc;
import keel.v1.Membership;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One delivery puts a token so far into debt that the next waits for longer than any timeout. */
class OverQuotaIT {
  @AutoClose private static final TokenCluster CLUSTER = new TokenCluster();
  @AutoClose private static final GrpcTokenCaller GRPC = new GrpcTokenCaller(CLUSTER.grpc());

  @Test
  void aGrpcMemberKeepsItsPlace() {
    CLUSTER.fill(CLUSTER.createTopic("arrivals"), 1, 170_000);
    String secret = tokenWithQuota(10_000);
    var join = JoinRequest.newBuilder().setGroup("billing").addTopics("arrivals").build();
    Membership joined = GRPC.ask(secret, KeelGrpc.getJoinMethod(), join);
    var consume =
        ConsumeRequest.newBuilder()
            .setMember(joined.getMember())
            .setToken(joined.getToken())
            .build();
    assertThat(GRPC.ask(secret, KeelGrpc.getConsumeMethod(), consume).getRecordsList()).hasSize(1);

    assertThat(
            GRPC.codeOf(
                secret, KeelGrpc.getConsumeMethod(), consume.toBuilder().setWaitMs(20_000).build()))
        .isNull();
  }

  /** The debt would take days to pay. A frozen member does not ask again, and so loses its keys. */
  @Test
  void butIsAnsweredOnceItHasWaitedAsLongAsItAsked() {
    CLUSTER.fill(CLUSTER.createTopic("tides"), 1, 900_000);
    String secret = tokenWithQuota(1);
    var join = JoinRequest.newBuilder().setGroup("customs").addTopics("tides").build();
    Membership joined = GRPC.ask(secret, KeelGrpc.getJoinMethod(), join);
    var consume =
        ConsumeRequest.newBuilder().setMember(joined.getMember()).setToken(joined.getToken());
    String cursor = GRPC.ask(secret, KeelGrpc.getConsumeMethod(), consume.build()).getCursor();

    var empty =
        GRPC.ask(
            secret, KeelGrpc.getConsumeMethod(), consume.setCursor(cursor).setWaitMs(500).build());

    assertThat(empty.getRecordsList()).isEmpty();
    assertThat(empty.getCursor()).isEqualTo(cursor);
  }

  @Test
  void keelConsumeWaits() {
    CLUSTER.fill(CLUSTER.createTopic("berths"), 2, 900_000);
    List<String> command =
        List.of(
            Sandbox.KEEL.toString(),
            "consume",
            "berths",
            "--max=2",
            "--json",
            "--server=" + CLUSTER.servers());

    var consumer = CLUSTER.sandbox().start(Map.of("KEEL_TOKEN", tokenWithQuota(64_000)), command);

    assertThat(consumer.finish().lines()).hasSize(2);
  }

  private static String tokenWithQuota(long bytesPerSecond) {
    var rules = Stream.of("consume:topic:*", "consume:group:*").map(AccessRule::parse).toList();
    return CLUSTER.issue(rules, bytesPerSecond).secret();
  }
}

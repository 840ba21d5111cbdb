package dev.keel.lab.cluster.process.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.lab.cluster.process.fixture.Sandbox;
import dev.keel.protocol.access.AccessRule;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keel.v1.CommitRequest;
import keel.v1.ConsumeRequest;
import keel.v1.JoinRequest;
import keel.v1.KeelGrpc;
import keel.v1.Membership;
import keel.v1.ReadRequest;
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
    ConsumeRequest consume = join(secret, "arrivals");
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
    var consume = join(secret, "tides").toBuilder();
    String cursor = GRPC.ask(secret, KeelGrpc.getConsumeMethod(), consume.build()).getCursor();

    var empty =
        GRPC.ask(
            secret, KeelGrpc.getConsumeMethod(), consume.setCursor(cursor).setWaitMs(500).build());

    assertThat(empty.getRecordsList()).isEmpty();
    assertThat(empty.getCursor()).isEqualTo(cursor);
  }

  @Test
  void theCursorOfSuchAnAnswerCanBeCommittedAndSkipsNothing() {
    CLUSTER.fill(CLUSTER.createTopic("pilots"), 1, 900_000);
    String secret = tokenWithQuota(1);
    GRPC.ask(secret, KeelGrpc.getReadMethod(), ReadRequest.newBuilder().setTopic("pilots").build());
    var consume = join(secret, "pilots").toBuilder();

    String cursor = GRPC.ask(secret, KeelGrpc.getConsumeMethod(), consume.build()).getCursor();

    var commit =
        CommitRequest.newBuilder().setMember(consume.getMember()).setToken(consume.getToken());
    assertThat(GRPC.codeOf(secret, KeelGrpc.getCommitMethod(), commit.setCursor(cursor).build()))
        .isNull();
    var next =
        GRPC.ask(tokenWithQuota(1), KeelGrpc.getConsumeMethod(), consume.setCursor(cursor).build());
    assertThat(next.getRecordsList()).hasSize(1);
  }

  @Test
  void aMemberThatDoesNotWaitHasItsTurnBesideABusyReader() throws Exception {
    CLUSTER.fill(CLUSTER.createTopic("tugs"), 40, 300_000);
    String secret = tokenWithQuota(100_000);
    var read = ReadRequest.newBuilder().setTopic("tugs").setMaxRecords(1).build();
    var busy = GRPC.open(secret, KeelGrpc.getReadMethod(), read);
    busy.read();
    ConsumeRequest consume = join(secret, "tugs");
    var member = GRPC.open(secret, KeelGrpc.getConsumeMethod(), consume);

    // Each of the reader's records takes 3 s of the quota.
    for (int turns = 0; member.read().getRecordsCount() == 0; turns++) {
      assertThat(turns).isLessThan(3);
      busy.read();
      member.write(consume);
    }

    busy.cancel("Done.", null);
    member.cancel("Done.", null);
  }

  private static ConsumeRequest join(String secret, String topic) {
    var join = JoinRequest.newBuilder().setGroup(topic).addTopics(topic).build();
    Membership joined = GRPC.ask(secret, KeelGrpc.getJoinMethod(), join);
    return ConsumeRequest.newBuilder()
        .setMember(joined.getMember())
        .setToken(joined.getToken())
        .build();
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

package dev.keel.lab.cluster.process.grpc;

import static dev.keel.lab.cluster.process.grpc.GrpcCaller.assertNumbered;
import static dev.keel.lab.cluster.process.grpc.GrpcCaller.failureOf;
import static dev.keel.lab.cluster.process.grpc.GrpcCaller.numbered;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.keel.cli.terminal.Deadline;
import dev.keel.lab.cluster.process.fixture.DevClusterFixture;
import dev.keel.lab.cluster.process.fixture.HttpScript;
import dev.keel.lab.cluster.process.fixture.TestProcess;
import io.grpc.CallOptions;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.stub.ClientCalls;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.v1.CommitRequest;
import keel.v1.ConsumeRequest;
import keel.v1.Delivery;
import keel.v1.Empty;
import keel.v1.JoinRequest;
import keel.v1.KeelGrpc;
import keel.v1.KeelProto;
import keel.v1.Membership;
import keel.v1.Name;
import keel.v1.NewRecord;
import keel.v1.Page;
import keel.v1.ProduceRequest;
import keel.v1.Record;
import keel.v1.Topic;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** The gRPC API of real brokers, through the generated stubs. The last test kills a broker. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GrpcApiIT {
  @AutoClose private static final DevClusterFixture CLUSTER = DevClusterFixture.start();

  @AutoClose private final GrpcCaller first = new GrpcCaller(CLUSTER.grpc(0));
  @AutoClose private final GrpcCaller second = new GrpcCaller(CLUSTER.grpc(1));

  @Test
  void aResendThroughAnotherBrokerIsStoredOnceAndAReaderResumesFromItsCursor() throws Exception {
    first.createTopic("resent");
    List<String> ids = first.produce(numbered("resent", 0, 50), numbered("resent", 50, 100));
    Page page = second.read("resent", "", 100);
    assertNumbered(page.getRecordsList(), 0, 100);
    assertThat(page.getRecordsList()).map(Record::getId).hasSameElementsAs(ids);

    second.produce(numbered("resent", 50, 100), numbered("resent", 100, 150));

    assertNumbered(first.read("resent", page.getCursor(), 50).getRecordsList(), 100, 150);
  }

  @Test
  void aResendThatQuotesADeletedTopicIsNotStored() throws Exception {
    Name name = Name.newBuilder().setName("remade").build();
    first.createTopic("remade");
    String id = first.admin.describeTopic(name).getId();
    ProduceRequest request = numbered("remade", 0, 5).toBuilder().setTopicId(id).build();
    first.produce(request);
    first.admin.deleteTopic(name);
    first.createTopic("remade");

    assertThat(failureOf(() -> second.produce(request))).endsWith(" CONFLICT refused");
    assertThat(first.read("remade", "", 0).getRecordsList()).isEmpty();
  }

  @Test
  void topicsAreManagedAndDescribed() {
    Topic created =
        first.admin.createTopic(Topic.newBuilder().setName("managed").setMinRanges(2).build());
    Name name = Name.newBuilder().setName("managed").build();
    first.admin.alterTopic(Topic.newBuilder().setName("managed").setRetentionMs(0).build());

    assertThat(second.admin.describeTopic(name))
        .isEqualTo(created.toBuilder().setRetentionMs(0).build());
    assertThat(second.admin.listTopics(Empty.getDefaultInstance()).getNamesList())
        .contains("managed");
    second.admin.deleteTopic(name);
    assertThat(failureOf(() -> first.admin.describeTopic(name)))
        .isEqualTo("NOT_FOUND NO_SUCH_TOPIC refused");
  }

  @Test
  void healthAndReflectionAreServed() throws Exception {
    var health =
        HealthGrpc.newBlockingStub(first.channel).watch(HealthCheckRequest.getDefaultInstance());
    ServingStatus status = health.next().getStatus();
    assertThat(status == ServingStatus.SERVING ? status : health.next().getStatus())
        .isEqualTo(ServingStatus.SERVING);

    var reflection = ServerReflectionGrpc.newBlockingV2Stub(first.channel).serverReflectionInfo();
    reflection.write(
        ServerReflectionRequest.newBuilder().setFileContainingSymbol("keel.v1.Admin").build());
    assertThat(reflection.read().getFileDescriptorResponse().getFileDescriptorProtoList())
        .containsExactly(KeelProto.getDescriptor().toProto().toByteString());
  }

  @Test
  void badInputIsRefusedAndStoresNothing() throws Exception {
    first.createTopic("strict");
    ProduceRequest good = numbered("strict", 0, 10);
    var huge = NewRecord.newBuilder().setValue(ByteString.copyFrom(new byte[(8 << 20) + 1]));
    var unparsed =
        KeelGrpc.getProduceMethod().toBuilder(
                ProtoUtils.marshaller(BytesValue.getDefaultInstance()),
                KeelGrpc.getProduceMethod().getResponseMarshaller())
            .build();
    var notUtf8 = BytesValue.of(ByteString.copyFrom(new byte[] {-1}));

    assertThat(
            List.of(
                failureOf(() -> first.produce(good.toBuilder().clearSequence().build())),
                failureOf(() -> first.produce(good.toBuilder().setSequence(-1).build())),
                failureOf(() -> first.produce(good.toBuilder().clearRecords().build())),
                failureOf(() -> first.produce(numbered("no such name", 0, 1))),
                failureOf(() -> first.keel.join(JoinRequest.newBuilder().setGroup("g").build())),
                failureOf(() -> first.keel.commit(CommitRequest.getDefaultInstance())),
                failureOf(
                    () ->
                        first.admin.alterTopic(
                            Topic.newBuilder().setName("strict").setMinRanges(-1).build()))))
        .containsOnly("INVALID_ARGUMENT BAD_REQUEST refused");
    assertThat(
            failureOf(
                () ->
                    ClientCalls.blockingUnaryCall(
                        first.channel, unparsed, CallOptions.DEFAULT, notUtf8)))
        .isEqualTo("INTERNAL BAD_REQUEST refused");
    assertThat(
            List.of(
                failureOf(() -> first.produce(good.toBuilder().addRecords(huge).build())),
                failureOf(() -> first.produce(numbered("strict", 0, 100_001)))))
        .containsOnly("INVALID_ARGUMENT TOO_LARGE refused");
    assertThat(failureOf(() -> first.read("strict", "nonsense", 0)))
        .isEqualTo("INVALID_ARGUMENT INVALID_CURSOR refused");
    assertThat(failureOf(() -> first.produce(numbered("missing", 0, 5), numbered("missing", 5, 9))))
        .isEqualTo("NOT_FOUND NO_SUCH_TOPIC refused");
    assertThat(failureOf(() -> first.produce(good, numbered("strict", 11, 20))))
        .isEqualTo("INVALID_ARGUMENT BAD_REQUEST refused");

    assertNumbered(second.read("strict", "", 10).getRecordsList(), 0, 10);
  }

  @Test
  void aMessageOverTheLimitGetsOneStatusCompressedOrNotAndLeavesOneKindOfTrace() throws Exception {
    first.createTopic("large");
    var record = NewRecord.newBuilder().setValue(ByteString.copyFrom(new byte[10 << 20]));
    var request = ProduceRequest.newBuilder().setTopic("large").addRecords(record).build();
    var gzipped = KeelGrpc.newBlockingV2Stub(second.channel).withCompression("gzip").produce();
    gzipped.write(numbered("large", 0, 5));
    gzipped.write(request);

    assertThat(gzipped.read().getIdsList()).hasSize(5);
    assertThat(failureOf(gzipped::read)).isEqualTo("RESOURCE_EXHAUSTED TOO_LARGE refused");
    assertThat(Status.fromThrowable(catchThrowable(() -> second.produce(request))).getCode())
        .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    String line = "with TOO_LARGE: Uncompressed, a request may hold";
    assertThat(
            Deadline.after(TestProcess.PATIENCE)
                .await(() -> CLUSTER.logs().split(line, -1).length == 3))
        .as(CLUSTER::logs)
        .isTrue();
    assertThat(CLUSTER.logs()).doesNotContain("SEVERE", "Unknown channel option");
    URI metrics = URI.create("http://" + CLUSTER.brokers().get(1).http() + "/metrics");
    try (var text = metrics.toURL().openStream()) {
      assertThat(new String(text.readAllBytes(), UTF_8))
          .contains("keel_gateway_failures_total{code=\"TOO_LARGE\",protocol=\"grpc\"} 2");
    }
  }

  @Test
  void aMemberThatJoinsAgainDoesNotMakeItsGroupAtLatest() {
    first.createTopic("rejoined");
    var join = JoinRequest.newBuilder().setGroup("gone").addTopics("rejoined").setStart("latest");
    JoinRequest again = join.clone().setAgain(true).build();

    assertThat(failureOf(() -> first.keel.join(again)))
        .isEqualTo("NOT_FOUND NO_SUCH_GROUP refused");

    assertThat(first.keel.join(join.build()).hasMember()).isTrue();
    assertThat(first.keel.join(again).hasMember()).isTrue();
  }

  @Test
  void aProducerThatReadsNoResponsesIsHeldBackAndOthersAreNot() throws Exception {
    first.createTopic("flooded");
    first.createTopic("beside");
    var deaf = first.openProduce();
    int sent = 0;
    try {
      for (; sent < 2_000_000; sent += 5000) {
        deaf.write(numbered("flooded", sent, sent + 5000), 1, TimeUnit.SECONDS);
      }
    } catch (TimeoutException heldBack) {
      assertThat(first.produce(numbered("beside", 0, 10))).hasSize(10);
    }
    assertThat(sent).isLessThan(2_000_000);
    deaf.cancel("Done.", null);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aProducerAndAMemberCarryOnElsewhereWhenTheirBrokerAndCoordinatorIsKilled() throws Exception {
    first.createTopic("arrivals");
    Membership joined =
        first.keel.join(JoinRequest.newBuilder().setGroup("billing").addTopics("arrivals").build());
    int victim =
        CLUSTER.indexOf(
            new HttpScript(CLUSTER.brokers())
                .ask("GET /v1/groups/billing")
                .ok()
                .get("coordinator")
                .asText());
    try (var doomed = new GrpcCaller(CLUSTER.grpc(victim));
        var survivor = new GrpcCaller(CLUSTER.grpc((victim + 1) % 3))) {
      var all =
          IntStream.range(0, 40)
              .mapToObj(i -> numbered("arrivals", 100 * i, 100 * i + 100))
              .toArray(ProduceRequest[]::new);
      doomed.produce(all[0]);
      List<Record> billed = new ArrayList<>();
      Membership before = doomed.keel.heartbeat(joined.getMember());
      String cursor = consume(doomed, before, "", billed, 100);
      var stream = doomed.openProduce();
      for (int i = 1; i < 30; i++) {
        stream.write(all[i]);
      }
      stream.read();

      CLUSTER.kill(victim);

      CLUSTER.awaitServing();
      assertThat(failureOf(() -> survivor.keel.commit(commitOf(before, cursor))))
          .isEqualTo("ABORTED STALE_TERM refused");
      survivor.produce(Stream.of(all).skip(2).toArray(ProduceRequest[]::new));
      Membership after = survivor.keel.heartbeat(joined.getMember());
      survivor.keel.commit(commitOf(after, consume(survivor, after, cursor, billed, 4000)));
      assertNumbered(billed, 0, 4000);
      Name name = Name.newBuilder().setName("billing").build();
      assertThat(
              survivor
                  .read("arrivals", survivor.admin.describeGroup(name).getCursor(), 0)
                  .getRecordsList())
          .isEmpty();
      survivor.keel.leave(joined.getMember());
      assertThat(failureOf(() -> survivor.keel.heartbeat(joined.getMember())))
          .startsWith("NOT_FOUND UNKNOWN_MEMBER");
    }
  }

  /** Only the first request names a cursor. */
  private static String consume(
      GrpcCaller caller, Membership as, String from, List<Record> into, int count)
      throws Exception {
    var stream = caller.openConsume();
    var request =
        ConsumeRequest.newBuilder()
            .setMember(as.getMember())
            .setToken(as.getToken())
            .setWaitMs(1000)
            .setCursor(from);
    Delivery delivery;
    do {
      stream.write(request.build());
      request.clearCursor();
      delivery = stream.read();
      into.addAll(delivery.getRecordsList());
    } while (into.size() < count);
    stream.halfClose();
    return delivery.getCursor();
  }

  private static CommitRequest commitOf(Membership as, String cursor) {
    return CommitRequest.newBuilder()
        .setMember(as.getMember())
        .setToken(as.getToken())
        .setCursor(cursor)
        .build();
  }
}

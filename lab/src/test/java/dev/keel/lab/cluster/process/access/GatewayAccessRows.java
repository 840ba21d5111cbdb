package dev.keel.lab.cluster.process.access;

import static dev.keel.protocol.access.Right.ADMIN;
import static dev.keel.protocol.access.Right.CONSUME;
import static dev.keel.protocol.access.Right.DESCRIBE;
import static dev.keel.protocol.access.Right.PRODUCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keel.common.ErrorCode;
import dev.keel.lab.cluster.scenario.access.AccessMatrix.Row;
import dev.keel.protocol.access.Permission;
import io.grpc.MethodDescriptor;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import keel.v1.AdminGrpc;
import keel.v1.CommitRequest;
import keel.v1.ConsumeRequest;
import keel.v1.Empty;
import keel.v1.JoinRequest;
import keel.v1.KeelGrpc;
import keel.v1.Member;
import keel.v1.Name;
import keel.v1.NewRecord;
import keel.v1.ProduceRequest;
import keel.v1.ReadRequest;
import keel.v1.Token;
import keel.v1.Topic;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Each operation of HTTP, gRPC and Kafka that needs an access token, with the rights it needs. */
record GatewayAccessRows(TokenCluster cluster, GrpcTokenCaller grpc) {
  /** It must exist, and have a record. */
  static final String TOPIC = "port.calls";

  private static final String SPARE_TOPIC = "port.spare";
  private static final String GROUP = "fees.eu";
  private static final String SPARE_GROUP = "fees.spare";
  private static final Permission READ_TOPIC = Permission.topic(CONSUME, TOPIC);
  private static final Permission BE_MEMBER = Permission.group(CONSUME, GROUP);
  private static final Permission SEE_TOPIC = Permission.topic(DESCRIBE, TOPIC);
  private static final Permission CHANGE_TOPIC = Permission.topic(ADMIN, SPARE_TOPIC);
  private static final Permission SEE_CLUSTER = Permission.cluster(DESCRIBE);
  private static final Permission CHANGE_CLUSTER = Permission.cluster(ADMIN);

  List<Row> httpRows() {
    String topic = " /v1/topics/{topic}";
    String group = " /v1/groups/{group}";
    String broker = " /v1/brokers/{broker}";
    return List.of(
        http("GET /v1/topics", ""),
        http("PUT" + topic, "", CHANGE_TOPIC),
        http("POST" + topic + "/split", "{'key': 'k'}", CHANGE_TOPIC),
        http("POST" + topic + "/merge", "{'key': 'k'}", CHANGE_TOPIC),
        http("POST" + topic + "/revive", "{'acceptLoss': true}", CHANGE_TOPIC),
        http("DELETE" + topic, "", CHANGE_TOPIC),
        http("GET" + topic, "", SEE_TOPIC),
        http("GET" + topic + "/activity", "", SEE_TOPIC),
        http(
            "POST" + topic + "/records",
            "{'records': [{'key': 'k', 'value': 'v'}]}",
            Permission.topic(PRODUCE, TOPIC)),
        http("GET" + topic + "/records", "", READ_TOPIC),
        httpMember("POST", "/heartbeat", member -> "", BE_MEMBER),
        httpMember("POST", "/fetch", member -> member.body("'max': 1"), BE_MEMBER, READ_TOPIC),
        httpMember("POST", "/commit", member -> member.body("'release': true"), BE_MEMBER),
        httpMember("DELETE", "", member -> "", BE_MEMBER),
        http(
            "POST" + group + "/members",
            "{'topics': ['" + TOPIC + "']}",
            Permission.group(CONSUME, SPARE_GROUP),
            READ_TOPIC),
        http("GET /v1/groups", ""),
        http("GET" + group, "", Permission.group(DESCRIBE, GROUP)),
        http("DELETE" + group, "", Permission.group(ADMIN, SPARE_GROUP)),
        http("GET /v1/search/topics", ""),
        http("GET /v1/search/groups", ""),
        http("POST" + broker + "/drain", "", CHANGE_CLUSTER),
        http("GET" + broker + "/drain", "", SEE_CLUSTER),
        http("DELETE" + broker + "/drain", "", CHANGE_CLUSTER),
        http("DELETE" + broker, "", CHANGE_CLUSTER),
        http("GET /v1/cluster", "", SEE_CLUSTER),
        http("POST /v1/cluster/split-vnode", "", CHANGE_CLUSTER),
        http("GET /metrics", "", SEE_CLUSTER));
  }

  List<Row> grpcRows() {
    Topic spare = Topic.newBuilder().setName(SPARE_TOPIC).build();
    Empty empty = Empty.getDefaultInstance();
    return List.of(
        rpc(
            KeelGrpc.getProduceMethod(),
            ProduceRequest.newBuilder()
                .setTopic(TOPIC)
                .addRecords(NewRecord.getDefaultInstance())
                .build(),
            Permission.topic(PRODUCE, TOPIC)),
        rpc(KeelGrpc.getReadMethod(), ReadRequest.newBuilder().setTopic(TOPIC).build(), READ_TOPIC),
        rpc(
            KeelGrpc.getJoinMethod(),
            JoinRequest.newBuilder().setGroup(SPARE_GROUP).addTopics(TOPIC).build(),
            Permission.group(CONSUME, SPARE_GROUP),
            READ_TOPIC),
        rpcMember(KeelGrpc.getHeartbeatMethod(), GatewayAccessRows::memberOf, BE_MEMBER),
        rpcMember(KeelGrpc.getConsumeMethod(), GatewayAccessRows::consumeAs, BE_MEMBER, READ_TOPIC),
        rpcMember(
            KeelGrpc.getCommitMethod(),
            member ->
                CommitRequest.newBuilder()
                    .setMember(memberOf(member))
                    .setToken(tokenOf(member))
                    .setRelease(true)
                    .build(),
            BE_MEMBER),
        rpcMember(KeelGrpc.getLeaveMethod(), GatewayAccessRows::memberOf, BE_MEMBER),
        rpc(AdminGrpc.getCreateTopicMethod(), spare, CHANGE_TOPIC),
        rpc(AdminGrpc.getAlterTopicMethod(), spare, CHANGE_TOPIC),
        rpc(AdminGrpc.getDeleteTopicMethod(), name(SPARE_TOPIC), CHANGE_TOPIC),
        rpc(AdminGrpc.getDescribeTopicMethod(), name(TOPIC), SEE_TOPIC),
        rpc(AdminGrpc.getMeasureTopicMethod(), name(TOPIC), SEE_TOPIC),
        rpc(AdminGrpc.getListTopicsMethod(), empty),
        rpc(AdminGrpc.getDescribeGroupMethod(), name(GROUP), Permission.group(DESCRIBE, GROUP)),
        rpc(
            AdminGrpc.getDeleteGroupMethod(),
            name(SPARE_GROUP),
            Permission.group(ADMIN, SPARE_GROUP)),
        rpc(AdminGrpc.getListGroupsMethod(), empty));
  }

  /** Keel serves no consumers, so the last three give a caller with any token only a refusal. */
  List<Row> kafkaRows() {
    return List.of(
        kafka(KafkaTokenCaller.produce(TOPIC, 7, 0, "v"), 9, Permission.topic(PRODUCE, TOPIC)),
        kafka(
            new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC))),
            9,
            SEE_TOPIC),
        kafka(new InitProducerIdRequestData().setTransactionalId(null), 4),
        kafka(new DescribeClusterRequestData(), 0),
        kafka(new FetchRequestData(), 12),
        kafka(new ListOffsetsRequestData(), 7),
        kafka(new FindCoordinatorRequestData(), 3));
  }

  static ConsumeRequest consumeAs(HttpCaller.Joined member) {
    return ConsumeRequest.newBuilder()
        .setMember(memberOf(member))
        .setToken(tokenOf(member))
        .build();
  }

  static Member memberOf(HttpCaller.Joined member) {
    return Member.newBuilder().setGroup(member.group()).setId(member.id()).build();
  }

  static Token tokenOf(HttpCaller.Joined member) {
    return Token.newBuilder().setTerm(member.term()).setGeneration(member.generation()).build();
  }

  static Name name(String name) {
    return Name.newBuilder().setName(name).build();
  }

  /** The path names what the first permission does. */
  private Row http(String route, String body, Permission... needs) {
    String call =
        route
            .replace("{broker}", "none")
            .replaceAll("\\{\\w+}", needs.length == 0 ? "" : needs[0].name());
    return new Row(route, List.of(needs), secret -> cluster.as(secret).codeOf(call, body));
  }

  private Row httpMember(
      String method, String ending, Function<HttpCaller.Joined, String> body, Permission... needs) {
    return new Row(
        method + " /v1/groups/{group}/members/{member}" + ending,
        List.of(needs),
        secret ->
            withMember(
                member ->
                    cluster
                        .as(secret)
                        .codeOf(method + " " + member.path() + ending, body.apply(member))));
  }

  private <Q> Row rpc(MethodDescriptor<Q, ?> method, Q request, Permission... needs) {
    return new Row(
        method.getFullMethodName(), List.of(needs), secret -> grpc.codeOf(secret, method, request));
  }

  private <Q> Row rpcMember(
      MethodDescriptor<Q, ?> method, Function<HttpCaller.Joined, Q> request, Permission... needs) {
    return new Row(
        method.getFullMethodName(),
        List.of(needs),
        secret -> withMember(member -> grpc.codeOf(secret, method, request.apply(member))));
  }

  /** The member is real, and another token's: its id must grant nothing. */
  private @Nullable ErrorCode withMember(Function<HttpCaller.Joined, @Nullable ErrorCode> attempt) {
    HttpCaller.Joined member = cluster.operator().join(GROUP, TOPIC);
    ErrorCode code = attempt.apply(member);
    cluster.operator().send("DELETE " + member.path(), "");
    return code;
  }

  private Row kafka(ApiMessage request, int version, Permission... needs) {
    return new Row(
        ApiKeys.forId(request.apiKey()).name(),
        List.of(needs),
        secret -> {
          Errors signIn = Errors.SASL_AUTHENTICATION_FAILED;
          try (var caller = new KafkaTokenCaller(cluster.kafka())) {
            signIn = secret == null ? signIn : caller.authenticate(secret);
            // The request is sent even after a failure, which must not be enough to have it served.
            Errors error = caller.errorOf(request, version);
            return error == Errors.TOPIC_AUTHORIZATION_FAILED && needs.length > 0
                ? ErrorCode.FORBIDDEN
                : null;
          } catch (EOFException closed) {
            assertThat(signIn).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED);
            return ErrorCode.UNAUTHENTICATED;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}

package dev.keel.gateway.grpc;

import com.google.protobuf.Message;
import dev.keel.client.internal.InternalClient;
import dev.keel.client.internal.group.GroupCalls;
import dev.keel.common.Cursor;
import dev.keel.gateway.api.SharedProducer;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.cluster.Term;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.FencingToken;
import dev.keel.protocol.group.Generation;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberId;
import dev.keel.protocol.group.MemberRef;
import dev.keel.runtime.access.Principal;
import io.grpc.ServerServiceDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import keel.v1.CommitRequest;
import keel.v1.ConsumeRequest;
import keel.v1.Empty;
import keel.v1.JoinRequest;
import keel.v1.KeelGrpc;
import keel.v1.Member;
import keel.v1.Membership;
import keel.v1.ReadRequest;
import keel.v1.Token;
import org.jspecify.annotations.Nullable;

/** The {@code Keel} service. It passes on a member's fencing token exactly as it came. */
record KeelService(GroupCalls calls) {
  static ServerServiceDefinition of(InternalClient client, CallResources resources) {
    var members = new KeelService(client.groupCalls());
    var shared = new SharedProducer(client);
    return new ServiceBinder(KeelGrpc.getServiceDescriptor(), resources)
        .streaming(
            KeelGrpc.getProduceMethod(),
            (call, caller) -> new ProduceStream(call, caller, resources, client, shared))
        .reading(
            KeelGrpc.getReadMethod(),
            ReadRequest.parser(),
            RpcAccess.topic(Right.CONSUME, ReadRequest::getTopic),
            caller -> new ReadResponder(client, resources, caller))
        .changingAs(
            KeelGrpc.getJoinMethod(),
            JoinRequest.parser(),
            KeelService::neededToJoin,
            caller -> request -> members.join(request, caller))
        .changing(
            KeelGrpc.getHeartbeatMethod(),
            Member.parser(),
            asMember(member -> member),
            members::heartbeat)
        .reading(
            KeelGrpc.getConsumeMethod(),
            ConsumeRequest.parser(),
            asMember(ConsumeRequest::getMember),
            caller -> new ConsumeResponder(client.groupCalls(), caller))
        .changing(
            KeelGrpc.getCommitMethod(),
            CommitRequest.parser(),
            asMember(CommitRequest::getMember),
            members::commit)
        .changing(
            KeelGrpc.getLeaveMethod(), Member.parser(), asMember(member -> member), members::leave)
        .build();
  }

  static MemberRef memberOf(Member member) {
    return new MemberRef(new GroupName(member.getGroup()), MemberId.parse(member.getId()));
  }

  static FencingToken tokenOf(Token token) {
    if (token.getTerm() < 0 || token.getGeneration() < 0) {
      throw GrpcErrors.badRequest("'token' must be one that a join or a heartbeat gave.");
    }
    return new FencingToken(new Term(token.getTerm()), new Generation(token.getGeneration()));
  }

  static @Nullable Cursor cursorOf(String text) {
    return text.isEmpty() ? null : DecodedCursor.parse(text);
  }

  private static List<Permission> neededToJoin(JoinRequest request) {
    return Stream.concat(
            Stream.of(Permission.group(Right.CONSUME, request.getGroup())),
            request.getTopicsList().stream().map(topic -> Permission.topic(Right.CONSUME, topic)))
        .toList();
  }

  private static <Q extends Message> RpcAccess<Q> asMember(Function<Q, Member> member) {
    return RpcAccess.group(Right.CONSUME, member.andThen(Member::getGroup));
  }

  private CompletableFuture<Membership> join(JoinRequest request, Principal caller) {
    if (request.getTopicsCount() == 0) {
      throw GrpcErrors.badRequest("'topics' must not be empty.");
    }
    return calls
        .join(
            request.getGroup(),
            request.getTopicsList(),
            RecordMessages.startOf(request.getStart()),
            caller.owner(),
            request.getAgain())
        .thenApply(assignment -> membershipOf(request.getGroup(), assignment));
  }

  private CompletableFuture<Membership> heartbeat(Member member) {
    return calls
        .heartbeat(memberOf(member))
        .thenApply(assignment -> membershipOf(member.getGroup(), assignment));
  }

  private CompletableFuture<Empty> commit(CommitRequest request) {
    Cursor cursor = cursorOf(request.getCursor());
    if (cursor == null && !request.getRelease()) {
      throw GrpcErrors.badRequest("'cursor' must be given.");
    }
    return calls
        .commit(
            memberOf(request.getMember()),
            tokenOf(request.getToken()),
            cursor,
            request.getRelease())
        .thenApply(done -> Empty.getDefaultInstance());
  }

  private CompletableFuture<Empty> leave(Member member) {
    return calls.leave(memberOf(member)).thenApply(done -> Empty.getDefaultInstance());
  }

  private static Membership membershipOf(String group, Assignment assignment) {
    FencingToken token = assignment.token();
    return Membership.newBuilder()
        .setMember(Member.newBuilder().setGroup(group).setId(assignment.member().toString()))
        .setToken(
            Token.newBuilder()
                .setTerm(token.term().value())
                .setGeneration(token.generation().value()))
        .setRevoking(assignment.isRevoking())
        .build();
  }
}

package dev.keel.broker.access;

import dev.keel.protocol.access.AccessSecret;
import dev.keel.protocol.access.Permission;
import dev.keel.protocol.access.ResourceType;
import dev.keel.protocol.access.Right;
import dev.keel.protocol.cluster.ClusterLineage;
import dev.keel.protocol.cluster.ClusterMap;
import dev.keel.protocol.cluster.ClusterView;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.search.SearchQuery;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.topic.TopicName;
import dev.keel.protocol.wire.ClusterRequest;
import dev.keel.protocol.wire.DataRequest;
import dev.keel.protocol.wire.Notice;
import dev.keel.protocol.wire.Request;
import dev.keel.protocol.wire.RequestTimeouts;
import dev.keel.protocol.wire.TopicRequest;
import dev.keel.protocol.wire.VnodeRequest;
import dev.keel.runtime.Connection;
import dev.keel.runtime.Loop;
import dev.keel.runtime.access.Authenticator;
import dev.keel.runtime.access.ByteQuota;
import dev.keel.runtime.access.Principal;
import dev.keel.runtime.rpc.RpcHandler;
import dev.keel.runtime.rpc.ServerConnection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the clients' connections and the data loop, which receives all their messages. It
 * passes on only what {@link RequiredRights} allows their access tokens. Brokers pass unchecked.
 */
public final class AccessEnforcer implements RpcHandler {
  private final Loop loop;
  private final Authenticator authenticator;
  private final RpcHandler next;
  private final SegmentSigner signer;
  private final RequiredRights rights;
  private final ClientSessions sessions;

  /**
   * @param writtenTopics gives the topic of a segment that this broker is writing
   * @param endStreams ends a connection's streams, with a failure
   */
  public AccessEnforcer(
      Loop loop,
      Authenticator authenticator,
      RpcHandler next,
      Function<SegmentId, @Nullable TopicName> writtenTopics,
      BiConsumer<ServerConnection, Failure> endStreams) {
    this.loop = loop;
    this.authenticator = authenticator;
    this.next = next;
    this.signer = new SegmentSigner(authenticator);
    this.rights = new RequiredRights(signer, writtenTopics);
    this.sessions =
        new ClientSessions(
            loop,
            authenticator,
            caller -> {
              endStreams.accept(caller, Principal.REVOKED);
              // By then its calls have been answered.
              loop.schedule(RequestTimeouts.CALL, caller::onClosed);
            });
  }

  /** The quota of the streams of a caller whose {@link Notice.Subscribe} was passed on. */
  public ByteQuota consumeQuotaOf(ServerConnection caller) {
    Principal principal = sessions.find(caller);
    return principal == null ? ByteQuota.UNLIMITED : principal.consumeQuota();
  }

  @Override
  public boolean accepts(ServerConnection caller) {
    // The session is begun here, so that a revocation finds even a connection that only pings.
    return caller.broker() != null
        || (authenticator.accepts(caller.secret())
            && sessions.authenticate(caller) instanceof Result.Ok);
  }

  @Override
  public boolean acceptsPeer(@Nullable AccessSecret secret) {
    return authenticator.acceptsPeer(secret);
  }

  /** A tunnel hides its caller's address from the audit log, so no issued token may have one. */
  @Override
  public @Nullable Connection openTunnel(
      ServerConnection caller, DiskId to, Connection.Handler farEnd) {
    Principal principal = sessions.find(caller);
    return principal == null || principal.isRevocable()
        ? null
        : next.openTunnel(caller, to, farEnd);
  }

  @Override
  public <R> void handle(ServerConnection caller, Request<R> request, Callback<R> done) {
    if (caller.broker() != null) {
      next.handle(caller, request, done);
      return;
    }
    Principal known = sessions.find(caller);
    if (known != null) {
      authorize(caller, known, request, done);
    } else {
      sessions.authenticatePatiently(
          caller, done.delegateFailure(principal -> authorize(caller, principal, request, done)));
    }
  }

  @Override
  public void onNotice(ServerConnection caller, Notice notice) {
    Failure refusal = caller.broker() != null ? null : refusalOf(caller, notice);
    if (refusal == null) {
      next.onNotice(caller, notice);
    } else if (notice instanceof Notice.Subscribe subscribe) {
      caller.tell(new Notice.End(subscribe.stream(), refusal));
    }
  }

  @Override
  public @Nullable ClusterLineage lineage() {
    return next.lineage();
  }

  @Override
  public void onClosed(ServerConnection caller) {
    sessions.closed(caller);
    next.onClosed(caller);
  }

  private @Nullable Failure refusalOf(ServerConnection caller, Notice notice) {
    return switch (sessions.authenticate(caller)) {
      case Result.Ok<Principal>(var principal) -> rights.of(notice).enforce(principal);
      case Result.Failed<Principal>(var failure) -> failure;
    };
  }

  private <R> void authorize(
      ServerConnection caller, Principal principal, Request<R> sent, Callback<R> done) {
    Request<R> request = Ownership.apply(principal.owner(), sent);
    Failure refusal = rights.of(request).enforce(principal);
    // A heartbeat tells its sender nothing new, and refusing it could expire a good member.
    if (refusal == null && !(request instanceof Request.Heartbeat)) {
      refusal = authenticator.doubtAbout(principal);
    }
    if (refusal != null) {
      done.fail(refusal);
      return;
    }
    switch (request) {
      case DataRequest.Produce produce when !charge(principal.produceQuota(), produce) ->
          done.fail(ByteQuota.EXCEEDED);
      case TopicRequest.Locate locate
          when principal.may(Permission.topic(Right.CONSUME, locate.topic().value())) ->
          forward(caller, locate, found -> signer.sign(locate.topic(), found), done);
      case ClusterRequest.View view -> forward(caller, view, ClusterView::withoutKafka, done);
      case ClusterRequest.ReadMap read -> forward(caller, read, ClusterMap::withoutKafka, done);
      case TopicRequest.FindResent find ->
          read(caller, principal.consumeQuota(), find, TopicRequest.FindResent.Page::batches, done);
      case TopicRequest.ReadOrphans orphans ->
          read(
              caller,
              principal.consumeQuota(),
              orphans,
              DataRequest.ReadCopy.Batches::batches,
              done);
      case VnodeRequest.ListTopics list -> forward(caller, list, topicsOf(principal)::filter, done);
      case VnodeRequest.ListGroups list -> forward(caller, list, groupsOf(principal)::filter, done);
      case VnodeRequest.SearchTopics search ->
          forward(
              caller, search.with(topicsOf(principal).narrow(search.query())), hits -> hits, done);
      case VnodeRequest.SearchGroups search -> {
        SearchQuery query = topicsOf(principal).narrowShownTopics(search.query());
        forward(caller, search.with(groupsOf(principal).narrow(query)), hits -> hits, done);
      }
      default -> next.handle(caller, request, done);
    }
  }

  /** Whether the quota admits the batch. */
  private boolean charge(ByteQuota quota, DataRequest.Produce batch) {
    if (!quota.isLimited()) {
      return true;
    }
    long now = loop.nanoTime();
    boolean admitted = quota.delayNanos(now) == 0;
    if (admitted) {
      quota.charge(batch.records().length(), now);
    }
    return admitted;
  }

  /** Passes on a request whose answer has records, unless the quota is used up. */
  private <R> void read(
      ServerConnection caller,
      ByteQuota quota,
      Request<R> request,
      Function<R, List<Batch>> batchesOf,
      Callback<?> done) {
    if (quota.delayNanos(loop.nanoTime()) > 0) {
      done.fail(ByteQuota.EXCEEDED);
      return;
    }
    forward(
        caller,
        request,
        reply -> {
          batchesOf
              .apply(reply)
              .forEach(batch -> quota.charge(batch.records().length(), loop.nanoTime()));
          return reply;
        },
        done);
  }

  private <R> void forward(
      ServerConnection caller, Request<R> request, UnaryOperator<R> editReply, Callback<?> done) {
    next.handle(caller, request, result -> request.replyTo(done).complete(result.map(editReply)));
  }

  private static VisibleNames topicsOf(Principal principal) {
    return VisibleNames.of(principal, ResourceType.TOPIC);
  }

  private static VisibleNames groupsOf(Principal principal) {
    return VisibleNames.of(principal, ResourceType.GROUP);
  }
}

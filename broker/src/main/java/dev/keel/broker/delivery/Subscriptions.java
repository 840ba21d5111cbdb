package dev.keel.broker.delivery;

import dev.keel.broker.access.EndSigner;
import dev.keel.broker.segment.DataContext;
import dev.keel.broker.segment.SegmentTail;
import dev.keel.broker.segment.SegmentWriters;
import dev.keel.common.Done;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.StepFunction;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.SegmentLocation;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.access.ByteQuota;
import dev.keel.runtime.rpc.ServerConnection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** All the streams that this broker serves. */
public final class Subscriptions {

  private final DataContext context;
  private final SegmentWriters writers;
  private final EndSigner signer;
  private final Gate gate;
  private final Permits permits;
  private final DeliveryBudget budget;
  private final Map<ServerConnection, ConnectionSubscriptions> byConnection = new LinkedHashMap<>();

  public Subscriptions(DataContext context, SegmentWriters writers, EndSigner signer) {
    this.context = context;
    this.writers = writers;
    this.signer = signer;
    this.permits = new Permits(context.loop());
    this.budget = new DeliveryBudget(context.loop());
    this.gate = new Gate(context.loop(), context.router());
  }

  public void subscribe(ServerConnection caller, Notice.Subscribe request, ByteQuota quota) {
    ConnectionSubscriptions streams =
        byConnection.computeIfAbsent(
            caller,
            unused ->
                new ConnectionSubscriptions(
                    context.loop(), caller, budget, quota, context.traffic()));
    boolean active = request.until() == SegmentLocation.OPEN;
    SegmentTail tail = active ? writers.tail(request.segment()) : null;
    if (request.from().isEmpty() || streams.get(request.stream()) != null) {
      refuse(
          caller,
          request,
          ErrorCode.BAD_REQUEST,
          "A stream needs some keys, and a number of its own.");
    } else if (DecodedCursor.bounded(request.from())
        instanceof Result.Failed<StepFunction>(var failure)) {
      caller.tell(new Notice.End(request.stream(), failure));
    } else if (streams.lacksRoomFor(request.from().size())) {
      refuse(
          caller,
          request,
          ErrorCode.OVERLOADED,
          "The broker, or this connection, has too many streams.");
    } else if (active && tail == null) {
      refuse(caller, request, ErrorCode.MOVED, "This broker is not writing that segment.");
    } else if (tail != null && request.from().highest() > tail.committed()) {
      caller.tell(new Notice.End(request.stream(), DecodedCursor.BEYOND_END));
    } else {
      streams.add(
          new Subscription(
              context.store(), signer, streamPermitOf(request), streams, request, tail));
    }
  }

  public void grant(ServerConnection caller, Notice.Grant grant) {
    find(caller, grant.stream()).ifPresent(subscription -> subscription.grant(grant.bytes()));
  }

  public void cancel(ServerConnection caller, Notice.Cancel cancel) {
    find(caller, cancel.stream()).ifPresent(Subscription::cancel);
  }

  public void dropPermits(List<GroupName> groups, Callback<Done> done) {
    groups.forEach(permits::drop);
    done.ok(Done.DONE);
  }

  public void dropAllPermits() {
    permits.dropAll();
  }

  /** Ends a connection's streams, and tells the client why. */
  public void endAll(ServerConnection caller, Failure failure) {
    ConnectionSubscriptions streams = byConnection.get(caller);
    if (streams != null) {
      streams.endAll(failure);
    }
  }

  /** The same for every connection. */
  public void endAll(Failure failure) {
    List.copyOf(byConnection.values()).forEach(streams -> streams.endAll(failure));
  }

  public void closed(ServerConnection caller) {
    ConnectionSubscriptions streams = byConnection.remove(caller);
    if (streams != null) {
      streams.close();
    }
  }

  private @Nullable StreamPermit streamPermitOf(Notice.Subscribe request) {
    Notice.Subscribe.MemberToken memberToken = request.memberToken();
    return memberToken == null
        ? null
        : new StreamPermit(
            gate, permits, memberToken, request.segment().topic(), new KeySet(request.from()));
  }

  private Optional<Subscription> find(ServerConnection caller, long stream) {
    return Optional.ofNullable(byConnection.get(caller)).map(streams -> streams.get(stream));
  }

  private static void refuse(
      ServerConnection caller, Notice.Subscribe request, ErrorCode code, String message) {
    caller.tell(new Notice.End(request.stream(), Failure.refused(code, message)));
  }
}

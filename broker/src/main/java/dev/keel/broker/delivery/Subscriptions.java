package dev.keel.broker.delivery;

import dev.keel.broker.segment.DataContext;
import dev.keel.broker.segment.Tail;
import dev.keel.broker.segment.Writers;
import dev.keel.protocol.cursor.Cursor;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.keys.KeySet;
import dev.keel.protocol.keys.Steps;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Failure;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.topic.Leg;
import dev.keel.protocol.wire.Notice;
import dev.keel.runtime.rpc.Caller;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** All the streams that this broker serves. */
public final class Subscriptions {

  private final DataContext context;
  private final Writers writers;
  private final Gate gate;
  private final Permits permits = new Permits();
  private final Commons commons;
  private final Map<Caller, Subscriber> subscribers = new HashMap<>();

  public Subscriptions(DataContext context, Writers writers) {
    this.context = context;
    this.writers = writers;
    this.commons = new Commons(context.loop());
    this.gate = new Gate(context.loop(), context.router());
  }

  public void subscribe(Caller caller, Notice.Subscribe request) {
    Subscriber subscriber =
        subscribers.computeIfAbsent(
            caller, unused -> new Subscriber(context.loop(), caller, commons));
    boolean active = request.until() == Leg.OPEN;
    Tail tail = active ? writers.tail(request.segment()) : null;
    if (request.from().isEmpty() || subscriber.get(request.stream()) != null) {
      refuse(
          caller,
          request,
          ErrorCode.BAD_REQUEST,
          "A stream needs some keys, and a number of its own.");
    } else if (Cursor.bounded(request.from()) instanceof Result.Failed<Steps>(var failure)) {
      caller.tell(new Notice.End(request.stream(), failure));
    } else if (subscriber.isFull()) {
      refuse(
          caller,
          request,
          ErrorCode.OVERLOADED,
          "The broker, or this connection, has too many streams.");
    } else if (active && tail == null) {
      refuse(caller, request, ErrorCode.MOVED, "This broker is not writing that segment.");
    } else {
      subscriber.add(
          new Subscription(context.store(), escortOf(request), subscriber, request, tail));
    }
  }

  public void grant(Caller caller, Notice.Grant grant) {
    find(caller, grant.stream()).ifPresent(subscription -> subscription.grant(grant.bytes()));
  }

  public void cancel(Caller caller, Notice.Cancel cancel) {
    find(caller, cancel.stream()).ifPresent(Subscription::cancel);
  }

  public void dropPermits(List<GroupName> groups, Callback<Done> done) {
    groups.forEach(permits::drop);
    done.ok(Done.DONE);
  }

  public void closed(Caller caller) {
    Subscriber subscriber = subscribers.remove(caller);
    if (subscriber != null) {
      subscriber.close();
    }
  }

  private @Nullable Escort escortOf(Notice.Subscribe request) {
    Notice.Subscribe.Pass pass = request.pass();
    return pass == null
        ? null
        : new Escort(gate, permits, pass, request.segment().topic(), new KeySet(request.from()));
  }

  private Optional<Subscription> find(Caller caller, long stream) {
    return Optional.ofNullable(subscribers.get(caller)).map(subscriber -> subscriber.get(stream));
  }

  private static void refuse(
      Caller caller, Notice.Subscribe request, ErrorCode code, String message) {
    caller.tell(new Notice.End(request.stream(), Failure.refused(code, message)));
  }
}

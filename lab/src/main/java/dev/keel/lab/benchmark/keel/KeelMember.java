package dev.keel.lab.benchmark.keel;

import static java.util.Objects.requireNonNull;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.internal.group.KeelConsumer;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import dev.keel.lab.benchmark.system.CallResult;
import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.system.SystemMember;
import dev.keel.protocol.cursor.DecodedCursor;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.MemberRef;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A member on Keel's own consumer, written as its documents tell an application to. */
final class KeelMember implements SystemMember {
  private final GroupName group;
  private final GroupConsumer consumer;
  private final InterceptingNetwork tap;
  private final Listener listener;
  private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(Done.DONE);

  // Of the last delivery. To keep all of it would have the collector copy its records.
  private @Nullable Cursor cursor;
  private boolean revoking;

  private @Nullable MemberRef silenced;

  KeelMember(GroupName group, GroupConsumer consumer, InterceptingNetwork tap, Listener listener) {
    this.group = group;
    this.consumer = consumer;
    this.tap = tap;
    this.listener = listener;
  }

  @Override
  public void poll(int max, Duration wait, SystemClients.Sink sink) {
    commitIfRevoking();
    await(consumer.poll(max, wait).thenAccept(delivery -> take(delivery, sink)));
  }

  /** No other thread is woken for a delivery. */
  @Override
  public void follow(int max, Supplier<Optional<Duration>> nextWait, SystemClients.Sink sink) {
    Optional<Duration> first = beforePoll(nextWait);
    if (first.isPresent()) {
      await(
          consumer.follow(
              max,
              first.get(),
              delivery -> {
                take(delivery, sink);
                return beforePoll(nextWait);
              }));
    }
  }

  private Optional<Duration> beforePoll(Supplier<Optional<Duration>> nextWait) {
    Optional<Duration> wait = nextWait.get();
    if (wait.isPresent()) {
      commitIfRevoking();
    }
    return wait;
  }

  private void commitIfRevoking() {
    if (revoking && lastCommit.isDone()) {
      commit(false);
    }
  }

  private void take(Delivery delivery, SystemClients.Sink sink) {
    cursor = delivery.cursor();
    revoking = delivery.revoking();
    if (delivery.restarted()) {
      listener.restarted();
    }
    listener.generation(
        requireNonNull(DecodedCursor.of(delivery.cursor()).issuer()).generation().value());
    delivery.records().forEach(record -> KeelClients.pass(record, sink));
  }

  private static void await(CompletableFuture<?> polling) {
    try {
      polling.join();
    } catch (CompletionException e) {
      if (!KeelClients.isTransient(e)) {
        throw e;
      }
    }
  }

  @Override
  public void commit(boolean await) {
    if (cursor != null) {
      Consumer<CallResult> answered = listener.commitBegins();
      lastCommit = KeelClients.report(consumer.commit(cursor), answered);
    }
    if (await) {
      lastCommit.join();
    }
  }

  @Override
  public boolean isAssigned() {
    return KeelConsumer.assignmentOf(consumer)
        .join()
        .filter(assignment -> !assignment.isRevoking())
        .isPresent();
  }

  @Override
  public void fallSilent() {
    Optional<Assignment> assignment = KeelConsumer.assignmentOf(consumer).join();
    while (assignment.isEmpty()) { // It is joining again, and has no seat to be silent in yet.
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
      assignment = KeelConsumer.assignmentOf(consumer).join();
    }
    silenced = new MemberRef(group, assignment.get().member());
    tap.silence(silenced);
  }

  @Override
  public void wake() {
    tap.release(requireNonNull(silenced));
  }

  @Override
  public void leave() {
    consumer.close();
  }
}

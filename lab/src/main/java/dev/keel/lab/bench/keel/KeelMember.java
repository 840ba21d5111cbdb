package dev.keel.lab.bench.keel;

import static java.util.Objects.requireNonNull;

import dev.keel.broker.identity.Witness;
import dev.keel.client.group.Delivery;
import dev.keel.client.group.GroupConsumer;
import dev.keel.lab.bench.system.Answer;
import dev.keel.lab.bench.system.Clients;
import dev.keel.lab.bench.system.GroupMember;
import dev.keel.protocol.group.Assignment;
import dev.keel.protocol.group.GroupName;
import dev.keel.protocol.group.Seat;
import dev.keel.protocol.result.Done;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A member on Keel's own consumer, written as its documents tell an application to. */
final class KeelMember implements GroupMember {
  private final GroupName group;
  private final GroupConsumer consumer;
  private final Wiretap tap;
  private final Witness witness;
  private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(Done.DONE);
  private @Nullable Delivery last;
  private @Nullable Seat silenced;

  KeelMember(GroupName group, GroupConsumer consumer, Wiretap tap, Witness witness) {
    this.group = group;
    this.consumer = consumer;
    this.tap = tap;
    this.witness = witness;
  }

  @Override
  public void poll(int max, Duration wait, Clients.Sink sink) {
    await(poll(max, wait).thenAccept(delivery -> take(delivery, sink)));
  }

  /** Each poll is chained to the last, so no other thread is woken for a delivery. */
  @Override
  public void follow(int max, Supplier<Optional<Duration>> nextWait, Clients.Sink sink) {
    var over = new CompletableFuture<Done>();
    follow(max, nextWait, sink, over);
    await(over);
  }

  private void follow(
      int max,
      Supplier<Optional<Duration>> nextWait,
      Clients.Sink sink,
      CompletableFuture<Done> over) {
    Optional<Duration> wait = nextWait.get();
    if (wait.isEmpty()) {
      over.complete(Done.DONE);
      return;
    }
    var unused =
        poll(max, wait.get())
            .thenAccept(
                delivery -> {
                  take(delivery, sink);
                  follow(max, nextWait, sink, over);
                })
            .exceptionally(
                thrown -> {
                  over.completeExceptionally(thrown);
                  return null;
                });
  }

  private CompletableFuture<Delivery> poll(int max, Duration wait) {
    if (last != null && last.revoking() && lastCommit.isDone()) {
      commit(false);
    }
    return consumer.poll(max, wait);
  }

  private void take(Delivery delivery, Clients.Sink sink) {
    last = delivery;
    if (delivery.restarted()) {
      witness.restarted();
    }
    witness.generation(requireNonNull(delivery.cursor().issuer()).generation().value());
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
    if (last != null) {
      Consumer<Answer> answered = witness.commitBegins();
      lastCommit = KeelClients.report(consumer.commit(last.cursor()), answered);
    }
    if (await) {
      lastCommit.join();
    }
  }

  @Override
  public boolean isAssigned() {
    return consumer.assignment().join().filter(assignment -> !assignment.isRevoking()).isPresent();
  }

  @Override
  public void fallSilent() {
    Optional<Assignment> assignment = consumer.assignment().join();
    while (assignment.isEmpty()) { // It is joining again, and has no seat to be silent in yet.
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
      assignment = consumer.assignment().join();
    }
    silenced = new Seat(group, assignment.get().member());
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

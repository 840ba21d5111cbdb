package dev.keel.lab.benchmark.kafka;

import static org.apache.kafka.clients.consumer.CloseOptions.GroupMembershipOperation.REMAIN_IN_GROUP;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Holds a consumer's network thread, which would otherwise send heartbeats whatever the application
 * does. The thread is caught at the top of its loop, before it chooses what to send.
 */
final class HeartbeatBlocker {
  private final Consumer<?, ?> consumer;
  private final CompletableFuture<Void> released = new CompletableFuture<>();

  HeartbeatBlocker(Consumer<?, ?> consumer) {
    this.consumer = consumer;
    MetricHook.into(consumer.metrics(), "time-between-network-thread-poll-max", released::join);
  }

  /** Lets the thread go on from where it was. */
  void release() {
    released.complete(null);
  }

  /** Closes the consumer with nothing more sent. */
  void closeInSilence() {
    // From now on the thread is thrown out of each turn that it begins, until it finds itself
    // closed.
    released.cancel(false);
    boolean wasInterrupted = Thread.currentThread().isInterrupted();
    // Whatever its timeout, only an interrupted close does not wait for the network thread.
    Thread.currentThread().interrupt();
    try {
      consumer.close(
          CloseOptions.timeout(Duration.ZERO).withGroupMembershipOperation(REMAIN_IN_GROUP));
    } catch (InterruptException asMeant) {
      // It throws only after it has freed everything.
    } finally {
      if (!wasInterrupted) {
        Thread.interrupted();
      }
    }
  }
}

package dev.keel.client.internal.subscribe;

import dev.keel.client.Delivery;
import dev.keel.client.GroupConsumer;
import dev.keel.client.internal.group.KeelConsumer;
import dev.keel.common.Cursor;
import dev.keel.common.Done;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a subscription needs of its group consumer. The lab records these calls in a history. */
public interface SubscriptionMember {
  CompletableFuture<Delivery> poll(int max, Duration wait);

  CompletableFuture<Done> commit(Cursor cursor);

  CompletableFuture<Done> skipExpired();

  CompletableFuture<Done> leave();

  /** Whether the member still has the session in which it was given this cursor. */
  boolean isCurrent(Cursor cursor);

  /** Whether the member can be sure that its keys have not passed to another. */
  boolean isConfirmed();

  /** Restarts the member's poll interval, as a poll does. */
  void noteProgress();

  /** Says that the member is well behind, so that idle members may be put to work. */
  void reportLag(String topic);

  /**
   * The consumer through which parts of deliveries may be committed, and given back. The lab has
   * none, since its history knows only whole deliveries.
   */
  default Optional<GroupConsumer> forPartialCommits() {
    return Optional.empty();
  }

  static SubscriptionMember of(GroupConsumer consumer) {
    return new SubscriptionMember() {
      @Override
      public CompletableFuture<Delivery> poll(int max, Duration wait) {
        return consumer.poll(max, wait);
      }

      @Override
      public CompletableFuture<Done> commit(Cursor cursor) {
        return consumer.commit(cursor);
      }

      @Override
      public CompletableFuture<Done> skipExpired() {
        return consumer.skipExpired();
      }

      @Override
      public CompletableFuture<Done> leave() {
        return consumer.leave();
      }

      @Override
      public boolean isCurrent(Cursor cursor) {
        return KeelConsumer.isCurrent(consumer, cursor);
      }

      @Override
      public boolean isConfirmed() {
        return KeelConsumer.isConfirmed(consumer);
      }

      @Override
      public void noteProgress() {
        KeelConsumer.noteProgress(consumer);
      }

      @Override
      public void reportLag(String topic) {
        KeelConsumer.reportLag(consumer, topic);
      }

      @Override
      public Optional<GroupConsumer> forPartialCommits() {
        return Optional.of(consumer);
      }
    };
  }
}

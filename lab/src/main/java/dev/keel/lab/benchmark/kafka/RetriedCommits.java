package dev.keel.lab.benchmark.kafka;

import dev.keel.lab.benchmark.system.CallResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RetriableCommitFailedException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.StaleMemberEpochException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A member's commits that have not ended. The library never retries an asynchronous commit, which
 * would leave a failed one waiting for the next to fall due, so the newest is retried here.
 */
final class RetriedCommits {
  private static final Duration BACKOFF = Duration.ofMillis(50);
  private static final Duration SHORTEST_GLANCE = Duration.ofMillis(2);

  private static final class Commit {
    private final Map<TopicPartition, OffsetAndMetadata> offsets;
    private final java.util.function.Consumer<CallResult> ended;
    private long sentNanos;
    private boolean isInFlight;
    private boolean mayHaveTakenEffect;

    Commit(
        Map<TopicPartition, OffsetAndMetadata> offsets,
        java.util.function.Consumer<CallResult> ended) {
      this.offsets = offsets;
      this.ended = ended;
    }
  }

  private final Consumer<?, ?> consumer;
  private final HandledOffsets progress;
  private final ExtraRequests extraRequests;
  private final Deque<Commit> open = new ArrayDeque<>();

  /** It stays the newest once it has ended, though older ones may still be open. */
  private @Nullable Commit newest;

  RetriedCommits(Consumer<?, ?> consumer, HandledOffsets progress, ExtraRequests extraRequests) {
    this.consumer = consumer;
    this.progress = progress;
    this.extraRequests = extraRequests;
  }

  void begin(java.util.function.Consumer<CallResult> ended) {
    var commit = new Commit(progress.offsets(), ended);
    open.add(commit);
    newest = commit;
    send(commit);
  }

  /** Sends the newest again if it has failed. An older one would move the group backwards. */
  void retry() {
    for (Commit commit : List.copyOf(open)) {
      if (commit.isInFlight) {
        continue;
      }
      if (!commit.equals(newest)) {
        end(commit, CallResult.UNKNOWN);
      } else if (System.nanoTime() - commit.sentNanos >= BACKOFF.toNanos()) {
        send(commit);
      }
    }
  }

  /**
   * How long a poll may block. The library tells of a commit's end only between waits, so a long
   * one would be counted against the commit.
   */
  Duration shorten(Duration wait) {
    if (open.isEmpty()) {
      return wait;
    }
    long glance = (System.nanoTime() - open.getLast().sentNanos) / 4 + SHORTEST_GLANCE.toNanos();
    return Duration.ofNanos(Math.min(glance, wait.toNanos()));
  }

  /** Waits until all have ended, and gives up on those that have not by the limit. */
  void finish(Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!open.isEmpty() && awaitAnswers(deadline)) {
      if (!open.isEmpty()) {
        LockSupport.parkNanos(BACKOFF.toNanos());
        retry();
      }
    }
    giveUp();
  }

  /** Retries no more, but waits until the library holds none that it could still send. */
  void cancel(Duration limit) {
    awaitAnswers(System.nanoTime() + limit.toNanos());
    giveUp();
  }

  void giveUp() {
    List.copyOf(open).forEach(commit -> end(commit, CallResult.UNKNOWN));
  }

  private boolean awaitAnswers(long deadline) {
    long left = deadline - System.nanoTime();
    if (left <= 0) {
      return false;
    }
    try {
      // A synchronous commit, even of nothing, first waits for the asynchronous ones.
      consumer.commitSync(Map.of(), Duration.ofNanos(left));
      return true;
    } catch (TimeoutException e) {
      return false;
    }
  }

  private void send(Commit commit) {
    commit.sentNanos = System.nanoTime();
    commit.isInFlight = true;
    consumer.commitAsync(commit.offsets, (offsets, failure) -> answered(commit, failure));
  }

  private void answered(Commit commit, @Nullable Exception failure) {
    commit.isInFlight = false;
    if (failure == null) {
      end(commit, CallResult.OK);
      return;
    }
    extraRequests.add();
    switch (failure) {
      case RetriableCommitFailedException e -> commit.mayHaveTakenEffect = true;
      case StaleMemberEpochException e -> {
        // The member's next heartbeat will bring it the new epoch, or the news that it is out.
      }
      case CommitFailedException e when !commit.mayHaveTakenEffect ->
          end(commit, CallResult.REFUSED);
      default -> end(commit, CallResult.UNKNOWN);
    }
  }

  private void end(Commit commit, CallResult answer) {
    if (open.remove(commit)) {
      if (answer == CallResult.OK) {
        progress.committed(commit.offsets);
      }
      commit.ended.accept(answer);
    }
  }
}

package dev.keel.lab.benchmark.kafka;

import dev.keel.lab.benchmark.system.SystemMember.Listener;
import java.time.Duration;
import java.util.Collection;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.common.TopicPartition;

/** Follows a member's assignment, and tells its listener what each commit covers. */
final class RebalanceTracker implements ConsumerRebalanceListener {
  /** Longer than a coordinator takes to move, and than a silent member takes to be put out. */
  static final Duration COMMIT_LIMIT = Duration.ofSeconds(15);

  private final Consumer<?, ?> consumer;
  private final Listener listener;
  private final HandledOffsets progress;
  private final RetriedCommits commits;
  private boolean isAssigned;
  private boolean isDropped;

  RebalanceTracker(
      Consumer<?, ?> consumer, Listener listener, HandledOffsets progress, RetriedCommits commits) {
    this.consumer = consumer;
    this.listener = listener;
    this.progress = progress;
    this.commits = commits;
  }

  boolean isAssigned() {
    return isAssigned;
  }

  /** Gives the place up without a word, so that closing the consumer commits nothing. */
  void drop() {
    isDropped = true;
    commits.giveUp();
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    isAssigned = true;
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    if (isDropped) {
      return;
    }
    if (!progress.isCommitted()) {
      commits.begin(listener.commitBegins());
    }
    commits.finish(COMMIT_LIMIT);
    boolean isCommitted = progress.isCommitted();
    progress.forget(partitions);
    if (!isCommitted) {
      // A later offset in a partition that it keeps would cover what it polled before.
      progress.rewind().forEach(consumer::seek);
      listener.restarted();
    }
  }

  @Override
  public void onPartitionsLost(Collection<TopicPartition> partitions) {
    if (isDropped) {
      return;
    }
    // The consumer joins again once this returns, and would send an old commit with its new epoch.
    commits.cancel(COMMIT_LIMIT);
    progress.forget(partitions);
    progress.rewind().forEach(consumer::seek);
    isAssigned = false;
    listener.restarted();
  }
}

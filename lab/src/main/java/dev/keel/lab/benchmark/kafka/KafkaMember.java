package dev.keel.lab.benchmark.kafka;

import dev.keel.lab.benchmark.system.SystemClients;
import dev.keel.lab.benchmark.system.SystemMember;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.StaleMemberEpochException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.errors.WakeupException;
import org.jspecify.annotations.Nullable;

/** One consumer as a member of a group. */
final class KafkaMember implements SystemMember {
  private static final Duration JOIN_LOOK = Duration.ofMillis(5);
  private static final int JOIN_LOOKS = 400;

  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
  private final Listener listener;
  private final HandledOffsets progress = new HandledOffsets();
  private final FetchPacer fetchPacer;
  private final RetriedCommits commits;
  private final RebalanceTracker rebalanceTracker;

  /** Lets another thread {@link #drop} the member between its own thread's calls. */
  private final Lock inUse = new ReentrantLock(true);

  /** The consumer is not polled until these are handed over, so their place cannot change. */
  private Iterator<ConsumerRecord<ByteBuffer, ByteBuffer>> fetched = Collections.emptyIterator();

  private int epochOfFetched;
  private @Nullable HeartbeatBlocker heartbeatBlocker;
  private boolean isClosed;

  KafkaMember(
      KafkaConsumer<ByteBuffer, ByteBuffer> consumer,
      Listener listener,
      FetchPacer fetchPacer,
      ExtraRequests extraRequests) {
    this.consumer = consumer;
    this.listener = listener;
    this.fetchPacer = fetchPacer;
    this.commits = new RetriedCommits(consumer, progress, extraRequests);
    this.rebalanceTracker = new RebalanceTracker(consumer, listener, progress, commits);
  }

  /** Returns once the coordinator has let it in, or has been given fair time to. */
  void join(List<String> topics) {
    whileOpen(
        () -> {
          consumer.subscribe(topics, rebalanceTracker);
          for (int look = 0; look < JOIN_LOOKS && epochOfFetched == 0; look++) {
            fetch(JOIN_LOOK);
          }
        });
  }

  @Override
  public void poll(int max, Duration wait, SystemClients.Sink sink) {
    whileOpen(
        () -> {
          fetch(wait);
          if (fetched.hasNext()) {
            listener.generation(epochOfFetched);
          }
          for (int given = 0; given < max && fetched.hasNext(); given++) {
            var record = fetched.next();
            progress.handedOver(record);
            sink.accept(record.topic(), record.key(), record.value());
          }
        });
  }

  @Override
  public void commit(boolean await) {
    whileOpen(
        () -> {
          commits.begin(listener.commitBegins());
          if (await) {
            commits.finish(RebalanceTracker.COMMIT_LIMIT);
          }
        });
  }

  @Override
  public boolean isAssigned() {
    return rebalanceTracker.isAssigned();
  }

  @Override
  public void fallSilent() {
    whileOpen(this::heartbeatBlocker);
  }

  @Override
  public void wake() {
    whileOpen(
        () -> {
          heartbeatBlocker().release();
          heartbeatBlocker = null;
        });
  }

  @Override
  public void leave() {
    whileOpen(heartbeatBlocker == null ? this::sayGoodbye : this::vanish);
  }

  /** Frees the member without a word to any broker. Any thread may call it. */
  void drop() {
    consumer.wakeup();
    whileOpen(this::vanish);
  }

  private void fetch(Duration wait) {
    long deadline = System.nanoTime() + wait.toNanos();
    for (long left = wait.toNanos();
        left >= 0 && !fetched.hasNext();
        left = deadline - System.nanoTime()) {
      if (!fetchPacer.rest(Duration.ofNanos(left))) {
        continue;
      }
      commits.retry();
      // The consumer counts whole milliseconds, and would spin through the last part of one.
      fetchOnce(commits.shorten(Duration.ofNanos(left + 999_999)));
    }
  }

  private void fetchOnce(Duration wait) {
    try {
      var records = consumer.poll(wait);
      fetchPacer.fetched(records);
      fetched = records.iterator();
    } catch (UnknownMemberIdException | StaleMemberEpochException putOutWhileAskingForOffsets) {
      // It joins again by itself, and its place is told of the loss.
      return;
    }
    // A member that has just been put out has no epoch, but what it fetched before had one.
    int epoch = consumer.groupMetadata().generationId();
    epochOfFetched = epoch > 0 ? epoch : epochOfFetched;
  }

  private HeartbeatBlocker heartbeatBlocker() {
    if (heartbeatBlocker == null) {
      heartbeatBlocker = new HeartbeatBlocker(consumer);
    }
    return heartbeatBlocker;
  }

  private void sayGoodbye() {
    isClosed = true;
    consumer.close(CloseOptions.timeout(RebalanceTracker.COMMIT_LIMIT));
    commits.giveUp();
  }

  private void vanish() {
    isClosed = true;
    rebalanceTracker.drop();
    heartbeatBlocker().closeInSilence();
  }

  private void whileOpen(Runnable action) {
    inUse.lock();
    try {
      if (!isClosed) {
        action.run();
      }
    } catch (WakeupException beingDropped) {
      // The thread that woke it is waiting for the lock.
    } finally {
      inUse.unlock();
    }
  }
}

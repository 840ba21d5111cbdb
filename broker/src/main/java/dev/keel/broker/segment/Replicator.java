package dev.keel.broker.segment;

import dev.keel.broker.limits.MessageSizes;
import dev.keel.common.ErrorCode;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.Replicate;
import dev.keel.runtime.Deferred;
import dev.keel.storage.space.DiskFullRetries;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Replicates the batches of all this broker's segments to one follower, in one message a turn. A
 * slow or unreachable follower blocks nothing: its copies lag, and are caught up from the store
 * later.
 */
final class Replicator {
  private static final int BATCH_OVERHEAD_BYTES = 64;
  private static final long LIVE_WINDOW_BYTES = 32 << 20;

  /** Batches wait beyond this, so the slower the network, the fewer packets it is given. */
  private static final int MAX_SMALL_MESSAGES_IN_FLIGHT = 3;

  /** A larger message needs several packets anyway, so it gains little by waiting. */
  private static final int SMALL_MESSAGE_BYTES = 8 << 10;

  /** Beyond the live load. Small, so that live batches never queue long behind old ones. */
  private static final long CATCH_UP_WINDOW_BYTES = 2 << 20;

  /** Far beyond a round trip between zones, and an fsync. */
  private static final Duration OVERDUE_AFTER = Duration.ofSeconds(1);

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(50);

  private final DataContext context;
  private final DiskId disk;
  private final LongSupplier uncommittedBytes;
  private final Runnable onNewTenure;
  private final Deferred sending;
  private final Deferred catchingUp;
  private final SequencedSet<FollowerProgress> lagging = new LinkedHashSet<>();

  /** When each message in flight was sent. */
  private final Deque<Long> sentNanos = new ArrayDeque<>();

  private List<FollowerProgress> senders = new ArrayList<>();
  private List<Replicate.Append> appends = new ArrayList<>();
  private Tenure tenure;
  private int unsentBytes;
  private long inFlightBytes;
  private long answeredPromptlyNanos;
  private boolean reading;
  private boolean paused;
  private boolean full;
  private boolean late;

  Replicator(
      DataContext context, DiskId disk, LongSupplier uncommittedBytes, Runnable onNewTenure) {
    this.onNewTenure = onNewTenure;
    this.uncommittedBytes = uncommittedBytes;
    this.context = context;
    this.disk = disk;
    this.tenure = context.view().get().tenureOf(disk);
    this.answeredPromptlyNanos = context.loop().nanoTime();
    this.sending = new Deferred(context.loop(), this::sendIfFewInFlight);
    this.catchingUp = new Deferred(context.loop(), this::catchUp);
  }

  void offer(FollowerProgress follower, Batch batch) {
    if (follower.sent == batch.position()
        && inFlightBytes < LIVE_WINDOW_BYTES
        && acceptsAppends()) {
      follower.keepingUp = true;
      enqueue(follower, List.of(batch));
    } else {
      follower.keepingUp &= acceptsAppends();
      markLagging(follower);
    }
  }

  /** Whether the follower's latest reply said that its disk is full. */
  boolean isFull() {
    return full;
  }

  /** Whether a segment has given up waiting for the follower since its latest reply. */
  boolean isLate() {
    return late;
  }

  void markLate() {
    late = true;
  }

  boolean isOverdue() {
    return !sentNanos.isEmpty() && !isRecent(sentNanos.element());
  }

  boolean hasBeenPromptLately() {
    return isRecent(answeredPromptlyNanos);
  }

  private boolean isRecent(long nanos) {
    return context.loop().nanoTime() - nanos < OVERDUE_AFTER.toNanos();
  }

  boolean acceptsAppends() {
    return !full && !context.peers().isDown(disk);
  }

  DiskId disk() {
    return disk;
  }

  /** The follower's latest that a reply, a placement or gossip has shown. */
  Tenure tenure() {
    return tenure;
  }

  void noteTenure(Tenure seen) {
    if (seen.isAfter(tenure)) {
      tenure = seen;
      onNewTenure.run();
    }
  }

  void remove(FollowerProgress follower) {
    follower.removed = true;
    lagging.remove(follower);
  }

  void onConnected() {
    catchingUp.request();
  }

  void markLagging(FollowerProgress follower) {
    if (!follower.removed) {
      lagging.add(follower);
      catchingUp.request();
    }
  }

  private void enqueue(FollowerProgress follower, List<Batch> batches) {
    Segment segment = follower.writer.segment();
    senders.add(follower);
    appends.add(
        batches.getFirst().position() == segment.start()
            ? new Replicate.Append(
                segment.id(), segment.start(), batches, follower.writer.descriptor())
            : new Replicate.Append(segment.id(), segment.start(), batches));
    unsentBytes += appends.getLast().descriptor().length();
    follower.sent = batches.getLast().end();
    for (Batch batch : batches) {
      unsentBytes += BATCH_OVERHEAD_BYTES + batch.records().length();
    }
    if (unsentBytes >= MessageSizes.FULL_REPLICATE_BYTES) {
      send();
    } else {
      sending.request();
    }
  }

  private void sendIfFewInFlight() {
    if (sentNanos.size() < MAX_SMALL_MESSAGES_IN_FLIGHT || unsentBytes >= SMALL_MESSAGE_BYTES) {
      send();
    }
  }

  private void send() {
    if (appends.isEmpty()) {
      return;
    }
    List<FollowerProgress> followers = senders;
    Replicate request = new Replicate(appends, tenure);
    int bytes = unsentBytes;
    senders = new ArrayList<>();
    appends = new ArrayList<>();
    unsentBytes = 0;
    inFlightBytes += bytes;
    long sent = context.loop().nanoTime();
    sentNanos.add(sent);
    context
        .peers()
        .call(
            disk,
            request,
            result -> {
              inFlightBytes -= bytes;
              sentNanos.remove(sent);
              if (result instanceof Result.Ok && isRecent(sent)) {
                answeredPromptlyNanos = context.loop().nanoTime();
              }
              late = false;
              if (!appends.isEmpty()) {
                sending.request();
              }
              switch (result) {
                case Result.Ok<Replicate.Rejections>(var rejections) ->
                    onReply(followers, request, rejections);
                case Result.Failed<Replicate.Rejections>(var failure) -> {
                  onSendFailed(followers);
                  if (failure.code() == ErrorCode.DISK_FULL) {
                    onDiskFull();
                  }
                }
              }
              if (!lagging.isEmpty()) {
                catchingUp.request();
              }
            });
  }

  private void onReply(
      List<FollowerProgress> followers, Replicate request, Replicate.Rejections rejections) {
    noteTenure(rejections.tenure());
    if (!rejections.tenure().equals(tenure)) {
      onSendFailed(followers); // A superseded tenure speaks for nobody.
      return;
    }
    // Writers advance only after the whole reply is processed, so readers get one delivery.
    List<SegmentWriter> moved = new ArrayList<>(followers.size());
    for (int i = 0; i < followers.size(); i++) {
      FollowerProgress follower = followers.get(i);
      follower.noteTenure(tenure);
      Replicate.Rejection rejection = rejections.byIndex().get(i);
      if (rejection == null) {
        follower.noteFlushed(request.appends().get(i).batches().getLast().end());
        moved.add(follower.writer);
      } else if (rejection.fenced()) {
        follower.writer.abandon();
      } else {
        follower.rewindTo(rejection.end());
      }
    }
    moved.forEach(SegmentWriter::advance);
  }

  private void onSendFailed(List<FollowerProgress> followers) {
    followers.forEach(FollowerProgress::rewind);
    pause();
  }

  private void onDiskFull() {
    if (!full) {
      full = true;
      scheduleFreeSpaceProbe();
    }
  }

  /** Probes with an empty message. While the disk is full, writers that cannot commit abandon. */
  private void scheduleFreeSpaceProbe() {
    Callback<Replicate.Rejections> answered =
        result -> {
          full =
              result instanceof Result.Failed<?>(var failure)
                  && failure.code() == ErrorCode.DISK_FULL;
          if (full) {
            List.copyOf(lagging).forEach(follower -> follower.writer.onFollowerFull());
            scheduleFreeSpaceProbe();
          } else {
            catchingUp.request();
          }
        };
    context
        .loop()
        .schedule(
            DiskFullRetries.FOLLOWER_PROBE,
            () -> context.peers().call(disk, new Replicate(List.of(), tenure), answered));
  }

  private void pause() {
    if (!paused) {
      paused = true;
      context
          .loop()
          .schedule(
              PAUSE_AFTER_FAILURE,
              () -> {
                paused = false;
                catchUp();
              });
    }
  }

  /** Reads for the lagging copies round-robin, one read at a time. */
  private void catchUp() {
    while (!lagging.isEmpty()
        && !reading
        && !paused
        && inFlightBytes < catchUpWindowBytes()
        && acceptsAppends()) {
      FollowerProgress follower = lagging.removeFirst();
      if (follower.sent < follower.writer.end()) {
        resend(follower, follower.sent);
      }
    }
  }

  /**
   * With less in flight than the producers have, a follower with a slow disk would never catch up,
   * and every commit would pay for a {@link RevivalCheck}.
   */
  private long catchUpWindowBytes() {
    return Math.min(CATCH_UP_WINDOW_BYTES + uncommittedBytes.getAsLong(), LIVE_WINDOW_BYTES);
  }

  private void resend(FollowerProgress follower, long from) {
    SegmentWriter writer = follower.writer;
    reading = true;
    context
        .store()
        .read(
            writer.segment().id(),
            from,
            writer.end(),
            MessageSizes.FULL_REPLICATE_BYTES,
            result -> {
              reading = false;
              switch (result) {
                case Result.Ok<List<Batch>>(var batches) -> {
                  if (follower.sent == from && !follower.removed) {
                    enqueue(follower, batches);
                  }
                }
                // A writer that cannot read its own copy should not go on. The followers' copies
                // remain.
                case Result.Failed<List<Batch>> damaged -> writer.abandon();
              }
              if (follower.sent < writer.end()) {
                markLagging(follower);
              }
              catchingUp.request();
            });
  }
}

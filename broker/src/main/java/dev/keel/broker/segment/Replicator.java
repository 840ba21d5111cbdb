package dev.keel.broker.segment;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Result;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.Segment;
import dev.keel.protocol.wire.DataRequest.Replicate;
import dev.keel.runtime.Deferred;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Carries the batches of all this broker's segments to one follower, in one message a turn. A slow
 * or absent follower holds nothing up: its copies fall behind, and are caught up from the store
 * later.
 */
final class Replicator {
  private static final int MESSAGE_BYTES = 512 << 10;
  private static final int BATCH_OVERHEAD_BYTES = 64;
  private static final long LIVE_WINDOW_BYTES = 32 << 20;

  /** Small, so that live batches never queue long behind old ones. */
  private static final long CATCH_UP_WINDOW_BYTES = 2 << 20;

  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(50);

  private static final Duration WAIT_FOR_ROOM = Duration.ofMillis(500);

  private final DataContext context;
  private final DiskId disk;
  private final Deferred sending;
  private final Deferred catchingUp;
  private final SequencedSet<FollowerProgress> behind = new LinkedHashSet<>();
  private List<FollowerProgress> senders = new ArrayList<>();
  private List<Replicate.Append> appends = new ArrayList<>();
  private int unsentBytes;
  private long unansweredBytes;
  private boolean reading;
  private boolean paused;
  private boolean full;

  Replicator(DataContext context, DiskId disk) {
    this.context = context;
    this.disk = disk;
    this.sending = new Deferred(context.loop(), this::send);
    this.catchingUp = new Deferred(context.loop(), this::catchUp);
  }

  void offer(FollowerProgress follower, Batch batch) {
    if (follower.sent == batch.position()
        && unansweredBytes < LIVE_WINDOW_BYTES
        && takesRecords()) {
      enqueue(follower, List.of(batch));
    } else {
      fallBehind(follower);
    }
  }

  /** Whether the follower has said that its disk is full, and nothing else since. */
  boolean isFull() {
    return full;
  }

  boolean takesRecords() {
    return !full && !context.peers().isDown(disk);
  }

  DiskId disk() {
    return disk;
  }

  void forget(FollowerProgress follower) {
    follower.forgotten = true;
    behind.remove(follower);
  }

  void linkIsUp() {
    catchingUp.request();
  }

  void fallBehind(FollowerProgress follower) {
    if (!follower.forgotten) {
      behind.add(follower);
      catchingUp.request();
    }
  }

  private void enqueue(FollowerProgress follower, List<Batch> batches) {
    Segment segment = follower.writer.segment();
    senders.add(follower);
    appends.add(new Replicate.Append(segment.id(), segment.start(), batches));
    follower.sent = batches.getLast().end();
    for (Batch batch : batches) {
      unsentBytes += BATCH_OVERHEAD_BYTES + batch.records().length();
    }
    if (unsentBytes >= MESSAGE_BYTES) {
      send();
    } else {
      sending.request();
    }
  }

  private void send() {
    if (appends.isEmpty()) {
      return;
    }
    List<FollowerProgress> whose = senders;
    Replicate request = new Replicate(appends);
    int bytes = unsentBytes;
    senders = new ArrayList<>();
    appends = new ArrayList<>();
    unsentBytes = 0;
    unansweredBytes += bytes;
    context
        .peers()
        .call(
            disk,
            request,
            result -> {
              unansweredBytes -= bytes;
              switch (result) {
                case Result.Ok<Replicate.Rejections>(var rejections) ->
                    answered(whose, request, rejections);
                case Result.Failed<Replicate.Rejections>(var failure) -> {
                  lost(whose);
                  if (failure.code() == ErrorCode.DISK_FULL) {
                    awaitRoom();
                  }
                }
              }
              if (!behind.isEmpty()) {
                catchingUp.request();
              }
            });
  }

  private void answered(
      List<FollowerProgress> whose, Replicate request, Replicate.Rejections rejections) {
    // Each advances once, when all the answer is known, so that its readers get one delivery.
    List<SegmentWriter> moved = new ArrayList<>(whose.size());
    for (int i = 0; i < whose.size(); i++) {
      FollowerProgress follower = whose.get(i);
      Replicate.Rejection rejection = rejections.byIndex().get(i);
      if (rejection == null) {
        follower.flushed =
            Math.max(follower.flushed, request.appends().get(i).batches().getLast().end());
        moved.add(follower.writer);
      } else if (rejection.fenced()) {
        follower.writer.abandon();
      } else {
        follower.sent = rejection.end();
        fallBehind(follower);
      }
    }
    moved.forEach(SegmentWriter::advance);
  }

  private void lost(List<FollowerProgress> whose) {
    for (FollowerProgress follower : whose) {
      follower.sent = follower.flushed;
      fallBehind(follower);
    }
    pause();
  }

  private void awaitRoom() {
    if (!full) {
      full = true;
      askForRoomLater();
    }
  }

  /** An empty message finds out, and writers whose records it strands give up. */
  private void askForRoomLater() {
    Callback<Replicate.Rejections> answered =
        result -> {
          full =
              result instanceof Result.Failed<?>(var failure)
                  && failure.code() == ErrorCode.DISK_FULL;
          if (full) {
            List.copyOf(behind).forEach(follower -> follower.writer.onFollowerFull());
            askForRoomLater();
          } else {
            catchingUp.request();
          }
        };
    context
        .loop()
        .schedule(
            WAIT_FOR_ROOM, () -> context.peers().call(disk, new Replicate(List.of()), answered));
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

  /** Gives each copy that is behind one read in turn. */
  private void catchUp() {
    while (!behind.isEmpty()
        && !reading
        && !paused
        && unansweredBytes < CATCH_UP_WINDOW_BYTES
        && takesRecords()) {
      FollowerProgress follower = behind.removeFirst();
      if (follower.sent < follower.writer.end()) {
        resend(follower, follower.sent);
      }
    }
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
            MESSAGE_BYTES,
            result -> {
              reading = false;
              switch (result) {
                case Result.Ok<List<Batch>>(var batches) -> {
                  if (follower.sent == from && !follower.forgotten) {
                    enqueue(follower, batches);
                  }
                }
                // A writer that cannot read its own copy should not go on. The followers' copies
                // remain.
                case Result.Failed<List<Batch>> damaged -> writer.abandon();
              }
              if (follower.sent < writer.end()) {
                fallBehind(follower);
              }
              catchingUp.request();
            });
  }
}

package dev.keel.broker.segment;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Callback;
import dev.keel.protocol.result.Done;
import dev.keel.protocol.result.ErrorCode;
import dev.keel.protocol.result.Gather;
import dev.keel.protocol.segment.Batch;
import dev.keel.protocol.segment.SegmentId;
import dev.keel.protocol.wire.DataRequest.Copy;
import dev.keel.protocol.wire.DataRequest.Settle;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Lengthens this broker's copies, with batches that it is sent or that it fetches from other
 * replicas.
 */
final class Filler {
  private static final int CHUNK_BYTES = 512 << 10;

  /** Each has one chunk in flight, which bounds what repair can take from live traffic. */
  private static final int MAX_LEISURELY = 4;

  private static final int MAX_QUEUED = 4096;

  private final DataContext context;
  private final Deque<Runnable> queued = new ArrayDeque<>();
  private int leisurely;

  Filler(DataContext context) {
    this.context = context;
  }

  /** Appends those of the batches that the copy lacks. False if they begin beyond its end. */
  boolean extend(SegmentId segment, long start, List<Batch> batches) {
    long end = Math.max(start, context.store().end(segment));
    for (Batch batch : batches) {
      if (batch.position() == end) {
        context.store().append(segment, batch);
        end = batch.end();
      } else if (batch.end() > end) {
        return false;
      }
    }
    return true;
  }

  /** Fetches what the copy lacks up to {@code end}, from the first of the sources that has it. */
  void fillNow(SegmentId segment, long start, long end, List<DiskId> sources, Callback<Done> done) {
    long from = reach(segment, start);
    if (from >= end) {
      done.ok(Done.DONE);
      return;
    }
    Copy request = new Copy(segment, from, end, CHUNK_BYTES);
    Gather.<DiskId, Copy.Batches>first(
        sources,
        (source, copied) -> context.peers().call(source, request, copied),
        done.after(
            copied -> {
              if (context.store().isOverloaded()) {
                done.refuse(ErrorCode.OVERLOADED, "The replica's disk is behind.");
                return;
              }
              extend(segment, start, copied.batches());
              if (reach(segment, start) > from) {
                fillNow(segment, start, end, sources, done);
              } else {
                done.refuse(ErrorCode.MOVED, "The segment has been deleted here.");
              }
            }));
  }

  /** The same for a segment that is sealed already, so that only a few are filled at a time. */
  void fillAtLeisure(Settle chore, Callback<Done> done) {
    if (reach(chore.id(), chore.start()) >= chore.end()) {
      done.ok(Done.DONE);
    } else if (queued.size() >= MAX_QUEUED) {
      done.refuse(ErrorCode.OVERLOADED, "Too many copies are waiting to be filled.");
    } else {
      List<DiskId> others =
          chore.replicas().stream().filter(disk -> !disk.equals(context.self())).toList();
      queued.add(
          () ->
              fillNow(
                  chore.id(),
                  chore.start(),
                  chore.end(),
                  others,
                  result -> {
                    leisurely--;
                    done.complete(result);
                    context.loop().execute(this::startQueued);
                  }));
      startQueued();
    }
  }

  private void startQueued() {
    while (leisurely < MAX_LEISURELY && !queued.isEmpty()) {
      leisurely++;
      queued.removeFirst().run();
    }
  }

  private long reach(SegmentId segment, long start) {
    return Math.max(start, context.store().end(segment));
  }
}

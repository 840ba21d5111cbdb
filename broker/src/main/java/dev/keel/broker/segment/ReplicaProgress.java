package dev.keel.broker.segment;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.result.Result;
import java.util.List;

/** How far one replica of a segment has got, which may be the writer's own copy. */
class ReplicaProgress {
  /** The position up to which it has flushed, in admitted tenures and while not fenced. */
  long flushed;

  /** Up to here it has also flushed the watermark of each record's other holder. */
  long witnessed;

  private final WatermarkBarrier barrier;
  private long asked;

  ReplicaProgress(long start, WatermarkBarrier barrier) {
    this.flushed = start;
    this.witnessed = start;
    this.asked = start;
    this.barrier = barrier;
  }

  /** Raises {@link #witnessed} to a position, unless that is under way, and then runs next. */
  void witness(long position, List<DiskId> followers, Runnable next) {
    if (position > asked) {
      asked = position;
      barrier.await(
          followers,
          result -> {
            if (result instanceof Result.Ok) {
              witnessed = Math.max(witnessed, position);
            } else {
              asked = witnessed;
            }
            next.run();
          });
    }
  }
}

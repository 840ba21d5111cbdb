package dev.keel.broker.segment;

import dev.keel.protocol.cluster.DiskId;

/** A writer's record of how far one follower has replicated, like Raft's next and match indexes. */
final class FollowerProgress extends ReplicaProgress {
  final SegmentWriter writer;
  final Replicator replicator;

  /** The position up to which batches have been sent. */
  long sent;

  /**
   * Whether it has kept up so far. If it then refuses a message as overloaded, it is waited for as
   * if it were slow to answer.
   */
  boolean keepingUp;

  /** Set once the follower is dropped or its writer has closed. It is sent nothing more. */
  boolean removed;

  FollowerProgress(SegmentWriter writer, Replicator replicator, WatermarkBarrier barrier) {
    super(writer.segment().start(), barrier);
    this.writer = writer;
    this.replicator = replicator;
    this.sent = writer.segment().start();
  }

  boolean isOn(DiskId disk) {
    return replicator.disk().equals(disk);
  }
}

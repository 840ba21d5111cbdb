package dev.keel.broker.segment;

import dev.keel.protocol.cluster.DiskId;

/** A writer's record of how far one follower has replicated, like Raft's next and match indexes. */
final class FollowerProgress {
  final SegmentWriter writer;
  final Replicator replicator;

  /** The position up to which batches have been sent. */
  long sent;

  /** The position up to which the follower has acknowledged a flush, while not fenced. */
  long flushed;

  /** Set once the follower is dropped or its writer has closed. It is sent nothing more. */
  boolean removed;

  FollowerProgress(SegmentWriter writer, Replicator replicator) {
    this.writer = writer;
    this.replicator = replicator;
    this.sent = writer.segment().start();
    this.flushed = sent;
  }

  boolean isOn(DiskId disk) {
    return replicator.disk().equals(disk);
  }
}

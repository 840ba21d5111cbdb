package dev.keel.broker.segment;

import dev.keel.protocol.cluster.DiskId;

/** What a writer knows of one follower's copy. */
final class FollowerProgress {
  final SegmentWriter writer;
  final Replicator replicator;

  /** The position up to which batches are on their way. */
  long sent;

  /** The position up to which it said, while not fenced, that it had flushed. */
  long flushed;

  /** Set once it has been dismissed, or its writer has closed. It is sent nothing more. */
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

package dev.keel.broker.raft.api;

import dev.keel.protocol.cluster.DiskId;

/** What a broker knows of each disk, its own included. The answers may change at any time. */
public interface DiskFacts {
  /** Whether the disk's broker should lead. */
  boolean isFit(DiskId disk);

  /** Whether it is unfit for no other reason than that it is degraded. */
  boolean isOnlyDegraded(DiskId disk);

  /** Whether it is slow just now, though fit. */
  boolean isSlow(DiskId disk);

  /** Whether it has been given up, or an empty broker stands in for it. */
  boolean countsAsEmpty(DiskId disk);
}

package dev.keel.raft.core;

import dev.keel.protocol.cluster.ReplicaIncarnation;

/** What a replica's host knows of the other replicas. The answers may change at any time. */
public interface PeerFacts {
  /** Whether this replica should lead sooner than {@code peer}, if their logs are alike. */
  boolean ranksAbove(ReplicaIncarnation peer);

  /**
   * Whether the peer's disk is gone for good, with whatever only it held. Never true by a timeout.
   */
  boolean countsAsEmpty(ReplicaIncarnation peer);
}

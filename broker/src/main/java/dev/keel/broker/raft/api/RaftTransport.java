package dev.keel.broker.raft.api;

import dev.keel.common.Bytes;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.VnodeId;

/** Carries Raft messages to other brokers. It may lose, delay, repeat or reorder them. */
public interface RaftTransport {
  void send(DiskId to, VnodeId group, Bytes message);
}

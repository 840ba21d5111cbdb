package dev.keel.broker.raft.context;

import dev.keel.broker.raft.api.RaftTransport;
import dev.keel.broker.raft.api.WatermarkStore;
import dev.keel.protocol.cluster.DiskId;
import dev.keel.runtime.Loop;
import dev.keel.storage.RaftLogStore;
import java.util.function.Predicate;

/**
 * The loop, clock, log store and transport that all Raft replicas on one broker share.
 *
 * @param isFit whether a disk's broker should lead
 * @param isSlow whether it is slow just now, though fit
 */
public record RaftContext(
    Loop loop,
    PauseExcludingClock clock,
    RaftLogStore raftLogs,
    WatermarkStore watermarks,
    RaftTransport transport,
    Predicate<DiskId> isFit,
    Predicate<DiskId> isSlow,
    long minBytesBetweenSnapshots) {}

package dev.keel.broker.raft.context;

import dev.keel.broker.raft.api.DiskFacts;
import dev.keel.broker.raft.api.RaftTransport;
import dev.keel.protocol.cluster.Tenure;
import dev.keel.runtime.Loop;
import dev.keel.storage.RaftLogStore;
import java.util.function.Supplier;

/** The loop, clock, log store and transport that all Raft replicas on one broker share. */
public record RaftContext(
    Loop loop,
    PauseExcludingClock clock,
    Supplier<Tenure> tenure,
    RaftLogStore raftLogs,
    RaftTransport transport,
    DiskFacts disks,
    long minBytesBetweenSnapshots) {}

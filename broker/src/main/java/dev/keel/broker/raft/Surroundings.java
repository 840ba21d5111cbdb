package dev.keel.broker.raft;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.runtime.Loop;
import dev.keel.storage.Ledgers;
import java.util.function.Predicate;

/**
 * What all the replicas on one host share.
 *
 * @param isFit whether a disk's broker should lead
 * @param isStrained whether it is slow just now, though fit
 */
record Surroundings(
    Loop loop,
    AwakeClock clock,
    Ledgers ledgers,
    RaftTransport transport,
    Predicate<DiskId> isFit,
    Predicate<DiskId> isStrained) {}

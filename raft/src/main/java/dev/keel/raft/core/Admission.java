package dev.keel.raft.core;

import dev.keel.protocol.cluster.DiskId;
import dev.keel.protocol.cluster.Tenure;

/** The tenure in which a group counts the replica on a disk. */
public record Admission(DiskId disk, Tenure tenure) {}

package dev.keel.raft.core;

import dev.keel.protocol.cluster.Tenure;

/**
 * What a replica says of itself in each message.
 *
 * @param admitted whether it holds an entry that names this tenure, and knows it to be committed
 */
public record Standing(Tenure tenure, boolean admitted) {}

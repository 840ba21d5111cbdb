/**
 * Runs one Raft group under random faults, in simulated time. A seed decides everything. {@code
 * Trial} is one run, {@code Referee} checks its safety, and {@link dev.keel.raft.fuzz.RaftFuzzer}
 * runs seeds for a given time.
 */
@NullMarked
package dev.keel.raft.fuzz;

import org.jspecify.annotations.NullMarked;

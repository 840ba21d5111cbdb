package dev.keel.broker.raft;

import dev.keel.runtime.Loop;
import dev.keel.storage.Ledgers;

/** What all the replicas on one host share. */
record Surroundings(Loop loop, AwakeClock clock, Ledgers ledgers, RaftTransport transport) {}

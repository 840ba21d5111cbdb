package dev.keel.lab.cluster.harness;

import dev.keel.client.internal.InternalClient;
import dev.keel.runtime.Loop;
import dev.keel.runtime.Network;
import dev.keel.simulator.Machine;

/**
 * A client on a machine of its own. Its loop is there for tests that speak the protocol themselves.
 */
public record SimClient(Machine machine, Loop loop, Network network, InternalClient keel) {}

/**
 * Clients that work a cluster at random and record all they do: feeds, members, readers, an
 * operator, and probes that keep old tokens and routes on purpose. They get time, chance and the
 * network from a loop, so they run in the simulator or for real. They share state without locks, so
 * real ones must share one loop.
 */
@NullMarked
package dev.keel.lab.cluster.traffic;

import org.jspecify.annotations.NullMarked;

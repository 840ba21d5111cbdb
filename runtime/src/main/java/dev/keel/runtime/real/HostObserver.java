package dev.keel.runtime.real;

import dev.keel.runtime.Plane;
import java.util.function.LongConsumer;

/**
 * Hears what a {@link RealHost} does, for metrics. It is called on the host's loops, and must not
 * block.
 */
public interface HostObserver {
  HostObserver NONE = new HostObserver() {};

  /** Returns what takes the working time of each turn of a new loop, in nanoseconds. */
  default LongConsumer loopStarted(String name) {
    return nanos -> {};
  }

  default void dialEnded(Plane plane, boolean connected) {}

  /** A connection has opened, if {@code change} is 1, or closed, if it is -1. */
  default void connectionsChanged(Plane plane, boolean inbound, int change) {}
}

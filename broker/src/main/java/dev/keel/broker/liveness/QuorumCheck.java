package dev.keel.broker.liveness;

import dev.keel.protocol.result.Callback;

/** A way through a {@link QuorumGate}, of this loop or of another. */
public interface QuorumCheck {
  /** Runs {@code serve}, or else refuses {@code done}. */
  void pass(Callback<?> done, Runnable serve);
}

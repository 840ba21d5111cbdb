package dev.keel.lab.cluster.simulation.faults;

import dev.keel.simulator.Transmission;
import org.jspecify.annotations.Nullable;

/**
 * A decoded message on the simulated network.
 *
 * @param subject a request, a notice, a Raft message, or the {@link VnodeSplitStep} that one of
 *     those shows
 * @param call if this is an ok answer, the frame that asked for it
 * @param timesBefore how many of its kind have been sighted
 */
record ObservedMessage(
    Transmission sent, Object subject, @Nullable Transmission call, int timesBefore) {
  boolean concerns(Class<?> kind) {
    return kind.isInstance(subject);
  }

  boolean asks(Class<?> kind) {
    return call == null && concerns(kind);
  }

  boolean answers(Class<?> kind) {
    return call != null && concerns(kind);
  }
}
